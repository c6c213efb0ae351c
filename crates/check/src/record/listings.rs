//! Programs that keep renaming the 512 files of one directory, and programs that list it.

use std::io;

use super::site::{Site, Step};
use super::{Program, program};
use crate::content::fresh_version;
use crate::op::{Answer, Op, SEATS, Seat};

const DIR: &str = "seats";
/// Long names make a listing take several calls, between which names change.
const PADDING: usize = 120;
const RENAMES_AT_A_TIME: usize = 12;

pub fn programs() -> Vec<Program> {
    vec![program(|site| rename_some(site).map(|()| site.rest(10.0, 3000.0)))]
}

fn name(Seat(seat, generation): Seat) -> String {
    format!("{seat}-{generation}-{:x<PADDING$}", "")
}

/// A name that nobody made stands for a seat that does not exist.
fn parse(text: &str) -> Seat {
    let mut parts = text.split('-');
    let seat = (|| Some(Seat(parts.next()?.parse().ok()?, parts.next()?.parse().ok()?)))();
    seat.filter(|&seat| name(seat) == text).unwrap_or(Seat(SEATS, 0))
}

fn exists(site: &Site) -> Step<bool> {
    Ok(site.act(Op::Prepare, || site.list("."))?.iter().any(|name| name == DIR))
}

/// The directory appears only when it is complete.
pub fn prepare(site: &mut Site) -> Step {
    if site.node != 0 || exists(site)? {
        return Ok(());
    }
    let draft = format!("{DIR}-{}", fresh_version());
    let files: Vec<_> = (0..SEATS).map(|seat| format!("{draft}/{}", name(Seat(seat, 0)))).collect();
    site.act(Op::Prepare, || site.make_dir(&draft))?;
    files.iter().try_for_each(|file| site.act(Op::Prepare, || site.make_file(file)))?;
    site.act(Op::Prepare, || Ok(rustix::fs::renameat(&site.root, &draft, &site.root, DIR)?))
}

fn roster(site: &Site) -> Step<Vec<Seat>> {
    let mut seats = Vec::new();
    if exists(site)? {
        site.call(Op::Roster, || {
            seats = site.list(DIR)?.iter().map(|name| parse(name)).collect();
            Ok(Answer::Roster(seats.clone()))
        })?;
    }
    Ok(seats)
}

fn rename_some(site: &mut Site) -> Step {
    let seats = roster(site)?;
    for seat in site.rng.choose_multiple(seats, RENAMES_AT_A_TIME) {
        let [from, to] = [seat, Seat(seat.0, seat.1 + 1)].map(|it| format!("{DIR}/{}", name(it)));
        let rename = || Ok(rustix::fs::renameat(&site.root, from, &site.root, to)?);
        match site.act(Op::Succeed(seat), rename) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    roster(site).map(drop)
}
