//! Lists the files that `make ui` left in `web/dist/ui`, if any, for `lib.rs` to embed.

use std::{env, fs, path::Path};

fn main() {
    let dist =
        Path::new(&env::var("CARGO_MANIFEST_DIR").expect("Cargo sets it")).join("../../web/dist");
    println!("cargo::rerun-if-changed={}", dist.display());

    let entries = fs::read_dir(dist.join("ui")).into_iter().flatten();
    let mut files: Vec<_> = entries
        .map(|entry| entry.expect("the built page can be listed"))
        .map(|entry| {
            format!(
                "({:?}, include_bytes!({:?}))",
                entry.file_name(),
                entry.path()
            )
        })
        .collect();
    files.sort();
    let list = Path::new(&env::var("OUT_DIR").expect("Cargo sets it")).join("files.rs");
    fs::write(list, format!("&[{}]", files.join(", "))).expect("OUT_DIR is writable");
}
