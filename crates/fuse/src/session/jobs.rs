//! Which job each calling thread belongs to: its user, and its control groups.
//!
//! `/proc` can be slow to tell, so another thread asks. Until it has, the caller counts for its user alone.
//! Nobody is looked up unless requests are queueing or `baton top` is watching. It affects order, never answers.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_fuse_proto::request::{Request, UNKNOWN_THREAD};
use baton_fuse_sys::{caller, pool::Pool};
use baton_host::{Host, Map, Time};
use baton_wire::activity::{GetJobs, JobActivity};

/// A thread can be moved to another group, and its id can pass to another thread.
const KNOWN_FOR: Duration = Duration::from_secs(10);
/// Counting stops this long after it was last asked for.
const WATCHED_FOR: Duration = Duration::from_secs(15);
const LOOKUP_BATCH: usize = 64;
const COUNTED_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Job {
    pub user: u32,
    /// `None` while that is not known.
    pub group: Option<Rc<str>>,
}

impl Job {
    pub fn surely_differs(&self, other: &Self) -> bool {
        self.user != other.user || self != other && self.group.is_some() && other.group.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Origin {
    pub job: Job,
    /// 0 while that is not known.
    pub process: u32,
}

struct Thread {
    /// `None` for one of the daemon's own.
    origin: Option<Origin>,
    program: String,
    looked_at: Time,
}

struct Watch {
    asked_at: Time,
    /// Each process's requests, and its program.
    counts: Map<Origin, (u64, String)>,
}

pub struct Jobs {
    host: Host,
    looker: Pool,
    /// By thread and user.
    threads: RefCell<Map<(u32, u32), Thread>>,
    tidied_at: Cell<Time>,
    /// Those to look up. A task is at work while there are any.
    unknown: RefCell<Vec<(u32, u32)>>,
    watch: RefCell<Option<Watch>>,
}

impl Jobs {
    pub fn new(host: Host, looker: Pool) -> Self {
        let (threads, tidied_at, unknown, watch) = Default::default();
        Self { host, looker, threads, tidied_at, unknown, watch }
    }

    /// `None` if the request is the daemon's own.
    pub fn origin(self: &Rc<Self>, request: &Request, now: Time) -> Option<Origin> {
        let (key, mut threads) = ((request.pid, request.caller.uid), self.threads.borrow_mut());
        if let Some(known) = threads.get(&key).filter(|it| now - it.looked_at < KNOWN_FOR) {
            return known.origin.clone();
        }
        if now - self.tidied_at.get() > KNOWN_FOR {
            self.tidied_at.set(now);
            threads.retain(|_, it| now - it.looked_at < 2 * KNOWN_FOR);
        }
        let is_visible = request.pid != UNKNOWN_THREAD;
        let is_ours = is_visible && caller::is_from_process(request, std::process::id());
        if is_visible && !is_ours {
            self.look_up_soon(key);
        }
        let unknown = || Origin { job: Job { user: request.caller.uid, group: None }, process: 0 };
        let (last, program) =
            threads.remove(&key).map(|it| (it.origin, it.program)).unwrap_or_default();
        let origin = (!is_ours).then(|| last.unwrap_or_else(unknown));
        threads.insert(key, Thread { origin: origin.clone(), program, looked_at: now });
        origin
    }

    fn look_up_soon(self: &Rc<Self>, key: (u32, u32)) {
        let mut unknown = self.unknown.borrow_mut();
        if unknown.is_empty() {
            self.host.spawn(self.clone().look_up_all());
        }
        unknown.push(key);
    }

    async fn look_up_all(self: Rc<Self>) {
        let next = || Vec::from_iter(self.unknown.borrow().iter().take(LOOKUP_BATCH).copied());
        while let batch = next()
            && !batch.is_empty()
        {
            let asked = batch.len();
            let look = |key: (u32, u32)| Some((key, caller::membership(key.0)?));
            let found =
                self.looker.run(move |_| Vec::from_iter(batch.into_iter().filter_map(look)));
            for (key @ (_, user), found) in found.await.unwrap_or_default() {
                if let Some(thread) = self.threads.borrow_mut().get_mut(&key) {
                    let job = Job { user, group: Some(found.group.into()) };
                    thread.origin = Some(Origin { job, process: found.process });
                    thread.program = found.program;
                }
            }
            self.unknown.borrow_mut().drain(..asked);
        }
    }

    pub fn count(self: &Rc<Self>, request: &Request) {
        let mut watch = self.watch.borrow_mut();
        // The kernel sends releases in nobody's name.
        let Some(Watch { asked_at, counts }) =
            watch.as_mut().filter(|_| request.pid != UNKNOWN_THREAD)
        else {
            return;
        };
        let now = self.host.now();
        if now - *asked_at > WATCHED_FOR {
            *watch = None;
        } else if let Some(origin) = self.origin(request, now)
            && (counts.len() < COUNTED_MAX || counts.contains_key(&origin))
        {
            let program =
                || self.threads.borrow()[&(request.pid, request.caller.uid)].program.clone();
            counts.entry(origin).or_insert_with(|| (0, program())).0 += 1;
        }
    }

    /// The busiest jobs since counting began, which the first call starts.
    pub fn report(&self) -> Vec<JobActivity> {
        let (now, mut watch) = (self.host.now(), self.watch.borrow_mut());
        // Processes come and go, so a long watch would fill up with the dead.
        watch.take_if(|it| now - it.asked_at > WATCHED_FOR || it.counts.len() >= COUNTED_MAX);
        let watch = watch.get_or_insert_with(|| Watch { asked_at: now, counts: Map::default() });
        watch.asked_at = now;
        let mut processes = Vec::from_iter(&watch.counts);
        processes.sort_by_key(|(_, (requests, _))| std::cmp::Reverse(*requests));
        let mut jobs = Map::<&Job, JobActivity>::default();
        for (Origin { job, process }, (requests, program)) in processes {
            let busiest = || JobActivity {
                user: job.user,
                group: job.group.as_deref().map(Into::into),
                process: *process,
                program: program.clone(),
                requests: 0,
            };
            jobs.entry(job).or_insert_with(busiest).requests += requests;
        }
        let mut jobs = Vec::from_iter(jobs.into_values());
        jobs.sort_by_key(|it| std::cmp::Reverse(it.requests));
        jobs.truncate(GetJobs::LISTED_MAX);
        jobs
    }
}
