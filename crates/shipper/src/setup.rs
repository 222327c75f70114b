//! What a load and a follower both begin with.

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use stratum_cli::{client::Client, failure::Failure};

use super::{
    file_identity::{self, KnownFile, LoadState, Owner, Uids},
    kubelet::Container,
    parsing,
    request::Encoder,
};

/// What holds for all inputs of a run.
pub struct Setup {
    pub client: Client,
    pub owner: Owner,
    pub parsing: parsing::Options,
    pub state_dir: Option<PathBuf>,
}

impl Setup {
    /// For the lines of a file that was last `written` then. The node accepts logs up to `age_max` old.
    pub fn encoder_of(
        &self,
        file: &KnownFile,
        container: Option<Container>,
        written: Option<SystemTime>,
        age_max: Duration,
    ) -> Encoder {
        let owner = &self.owner;
        let container = container.or_else(|| Container::of_folder(Path::new(&file.seen.folder)));
        let name = (container.as_ref()).map_or(&*file.label.name, Container::workload);
        let mut encoder = Encoder::new(
            owner.service_of_lines(name),
            owner.host.clone(),
            self.parsing.calendar(written),
            age_max,
            Some(Uids::new(&file.label, owner)),
        );
        encoder.resource = container.map(|it| it.attributes()).unwrap_or_default();
        encoder.earlier_lines = file.earlier_lines.unwrap_or(u64::MAX);
        encoder
    }

    pub fn load_state(&self) -> io::Result<LoadState> {
        let folder = (self.state_dir.clone()).map_or_else(file_identity::default_folder, Ok)?;
        Ok(LoadState::new(&folder, &self.owner))
    }
}

pub fn state_failure(error: io::Error) -> Failure {
    Failure::Other(format!(
        "cannot keep the load state, without which files would be stored again: {error}. \
         Give another --state-dir"
    ))
}

/// Returns how many files may then be open, and leave room for connections and the load state.
pub fn raise_open_files_limit() -> usize {
    let limits = || getrlimit(Resource::RLIMIT_NOFILE).unwrap_or((256, 256));
    let (_, most) = limits();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).ok();
    (limits().0 as usize).saturating_sub(64).max(1)
}
