//! Asking a depot who signed a commit that has this van's name, and that it did not make.

use std::time::Duration;

use crate::sync::Node;
use crate::sync::link::message::{Package, Request, ask};
use crate::{Error, Role};

/// With no answer, the van takes itself for a copy, which loses nothing.
const PATIENCE: Duration = Duration::from_secs(20);

impl Node {
    pub(in crate::sync) async fn ask_about_namesakes(&self) {
        let has_namesake = self
            .view()
            .roster
            .in_force()
            .any(|it| it.covers_name() && it.who().name() == self.replica.name());
        if self.replica.is_depot() || !has_namesake {
            return;
        }
        let Some(depot) = self.linked(Role::Depot).pop() else { return };
        let asking = async {
            for id in self.work(|node| node.replica.perhaps_by_namesake()).await? {
                let request =
                    Request::Commit { id, whole: true, again: false, as_trees: true, was_cut: false };
                if let Some(Package { commit, .. }) = ask(&depot.caller, &request).await? {
                    self.work(move |node| node.replica.hear_of_signer(id, commit.certificate.key())).await?;
                }
            }
            Ok::<_, Error>(())
        };
        let asked = tokio::time::timeout(PATIENCE, Box::pin(asking)).await;
        if !matches!(asked, Ok(Ok(()))) {
            tracing::debug!(?asked, "a depot did not say who signed a commit");
        }
    }
}
