//! The header of a message of syslog: RFC 5424's, or one of the many forms of RFC 3164's.
//!
//! Only a priority, syslog's or rsyslog's own form of time, or a process's id tells a header from the start of a sentence.

use std::sync::LazyLock;

use regex::Regex;

use crate::level;

pub const HOST_KEY: &str = "syslog.hostname";
pub const PROGRAM_KEY: &str = "syslog.appname";
const PROCESS_KEY: &str = "syslog.procid";

/// The first that matches counts. Each has three groups: the host, the program and the process.
static FORMS: LazyLock<[Regex; 6]> = LazyLock::new(|| {
    let priority = r"<\d{1,3}>";
    let own_time = r"[A-Z][a-z]{2} [ \d]\d \d\d:\d\d:\d\d";
    let time = r"(?:[A-Z][a-z]{2} [ \d]?\d (?:\d{4} )?\d\d:\d\d:\d\d(?:\.\d+)?|\d\S*[^\s:]|-)";
    let iso_time = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d";
    let host = r"([\w.:-]*(?:[\w.-]|::))";
    let tag = r#"([^\s\[\]{":=]+)(?:\[([^\s\]]+)\](?:: ?| )|:(?: |$))"#;
    // Heroku sends no structured data, not even a dash, and its `[error]` is none.
    let parameter = r#" [^\s=\]]+="(?:[^"\\]|\\.)*""#;
    let data = format!(r"(?:\[(?:[^\s\]]+(?:{parameter})+|[^\s\]]+@[\d.]+)\])+");
    [
        format!(r"^{priority}1 \S+ (\S+) (\S+) (\S+) \S+(?: (?:-|{data}))?(?: |$)"),
        format!(r"^{priority} ?{time} (?:{host} )?{tag}"),
        // With no time before it, a first word may be a running number, an id or a label.
        format!(r"^{priority}()(?:([A-Za-z][\w./@-]*)\[(\d+)\]: ?)?"),
        format!(r"^{own_time} {host} {tag}"),
        // rsyslog's files, and those of `journalctl -o short-iso`.
        format!(r"^{iso_time}\.\d{{6}}[+-]\d\d:\d\d {host} {tag}"),
        format!(r"^{iso_time}(?:\.\d+)?[+-]\d\d:?\d\d {host} ([\w./@()-]+)\[(\d+)\]: ?"),
    ]
    .map(|it| Regex::new(&it).expect("the pattern is valid"))
});

pub struct Header<'t> {
    /// The host, the program and the process. One that is not stated is empty, or a dash.
    names: [&'t str; 3],
    /// What the program wrote.
    pub text: &'t str,
}

impl<'t> Header<'t> {
    pub fn of(message: &'t str) -> Option<Self> {
        let is_iso = matches!(
            message.as_bytes(),
            [b'0'..=b'9', _, _, _, b'-', _, _, _, _, _, b'T', ..]
        );
        if !is_iso && !message.starts_with(|it: char| it == '<' || it.is_ascii_uppercase()) {
            return None;
        }
        let groups = FORMS.iter().find_map(|it| it.captures(message))?;
        let names = [1, 2, 3].map(|it| groups.get(it).map_or("", |it| it.as_str()));
        // As in `<11>Jan  9 12:00:00 ERROR: no bank`.
        let is_level = |word| level::of_plain_word(word).is_some();
        let is_a_level = matches!(names, ["", word, ""] if is_level(word))
            || (is_iso && (is_level(names[0]) || is_level(names[1])));
        let text = &message[groups[0].len()..];
        // rsyslog leaves the space that followed the program's name, and RFC 5424 allows the mark.
        let text = text.strip_prefix([' ', '\u{feff}']).unwrap_or(text);
        (!is_a_level).then_some(Self { names, text })
    }

    pub fn fields(self) -> impl Iterator<Item = (&'static str, &'t str)> {
        std::iter::zip([HOST_KEY, PROGRAM_KEY, PROCESS_KEY], self.names)
            .filter(|it| !["", "-"].contains(&it.1))
    }
}
