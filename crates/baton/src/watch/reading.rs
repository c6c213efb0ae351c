//! The side of `baton watch` that asks the cluster: in the command itself for an operator, and in the node for a user.

use anyhow::{Context, Result, anyhow};
use baton_feed::{Cursor, Reader, Step};
use baton_wire::{
    audit::Locate,
    feed::{Filter, LEVEL},
    fs::{Kind, Name, Timestamp},
    map::ClusterMap,
};
use serde::{Deserialize, Serialize};

use crate::{
    admin::Admin,
    enquiry::{Final, Subscription},
    leaders::Leaders,
    viewer::Viewer,
};

#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub path: Vec<Name>,
    /// `None` for now.
    pub start: Option<Cursor>,
    pub not_before: Option<Timestamp>,
    pub follows: bool,
    /// The path may not be the one that was meant, so it must exist.
    pub is_doubted: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Part {
    Start(Cursor),
    Steps(Vec<Step>),
}

impl Subscription for Reading {
    const NAME: &str = "watch";
    type Part = Part;

    async fn serve(
        &self,
        admin: &Admin,
        viewer: &Viewer,
        mut send: impl AsyncFnMut(Part) -> Result<()>,
    ) -> Result<()> {
        let user = match viewer {
            Viewer::Operator => None,
            Viewer::User(user) => Some(user.clone()),
            Viewer::Anyone => return Err(Final("it is not known who you are".into()).into()),
        };
        let map = admin.map().await?;
        if self.start.is_none() && map.level >= LEVEL {
            self.check_path(admin, &map, viewer).await?;
        } else if self.is_doubted {
            let doubt = "it is on no mount of the tree, and the cursor is another path's";
            self.check_path(admin, &map, viewer).await.context(doubt)?;
        }
        let filter = Filter { path: self.path.clone(), user, not_before: self.not_before };
        let link = (admin.rpc.clone(), admin.council.clone());
        let reader = Reader::new(link, &map, filter, self.start.clone(), self.follows).await;
        drop(map);
        let mut reader = reader.map_err(explain)?;
        send(Part::Start(reader.start().clone())).await?;
        while let steps = reader.next().await.map_err(explain)?
            && !steps.is_empty()
        {
            send(Part::Steps(steps)).await?;
        }
        Ok(())
    }
}

fn explain(error: baton_feed::Error) -> anyhow::Error {
    match error {
        baton_feed::Error::Silent(_) => error.into(),
        _ => Final(error.to_string()).into(),
    }
}

impl Reading {
    /// A watch of a mistyped path would be silent for ever. One that is resumed may find it gone.
    async fn check_path(&self, admin: &Admin, map: &ClusterMap, viewer: &Viewer) -> Result<()> {
        let (leaders, mut entry) = (Leaders::new(admin, map), None);
        let missing = || anyhow!("there is no such file or directory, or it is hidden from you");
        let mut ino = baton_wire::Ino::ROOT;
        for name in &self.path {
            let found =
                leaders.ask(ino.shard(), &Locate { ino, cookie: Some(name.cookie()) }).await?;
            let child = found.child.filter(|_| viewer.may_search(found.permissions.as_ref()));
            ino = entry.insert(child.ok_or_else(missing)?.1).ino;
        }
        if entry.is_none_or(|it| it.kind == Kind::Dir) && !viewer.may_list(&leaders, ino).await? {
            return Err(anyhow!("you may not list that directory"));
        }
        Ok(())
    }
}
