//! The attribute `log.file.name`: the name of a log, which all its generations have.

use std::path::Path;

use crate::file_identity::{
    KnownFile, Transaction, name_of,
    names::{has_inner_counter, original_name},
};

/// For a `file` that was found because a pattern matched `log`.
///
/// The number in `osd.1.log` is part of the name, unless that is shown to be rotation's: there is an
/// `osd.log`, or a file of that family was seen to change its number.
pub fn choose(file: &KnownFile, log: &Path, state: &Transaction) -> String {
    let name = name_of(log);
    let original = original_name(&name);
    if !has_inner_counter(&name) || log.with_file_name(&original).exists() {
        return original;
    }
    let family = (state.files().values())
        .filter(|it| it.label.name == original && it.seen.folder == file.seen.folder);
    let mut names = family.filter_map(|it| Some((it.log_name.as_ref()?, &it.seen.name)));
    let renumbered =
        names.find(|(log, now)| **log == original || (has_inner_counter(now) && log != now));
    renumbered.map_or(name, |it| it.0.clone())
}
