//! `stratum sql`.

use std::{
    fmt,
    io::{self, IsTerminal, Write},
};

use console::{Alignment, style};
use itertools::Itertools;
use serde::{
    Deserialize, Deserializer, Serializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::{json, value::RawValue};

use crate::{
    client::{Connection, Stats},
    failure::{Failure, Result},
    output::{self, inert},
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Read from stdin if left out
    sql: Option<String>,
    /// At most 5m, unless the store allows more
    #[arg(long, default_value = "30s", value_name = "DURATION")]
    timeout: humantime::Duration,
    /// Prints an object for each row
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
pub struct Answer {
    pub columns: Vec<String>,
    types: Vec<String>,
    /// As the node wrote them, so that no digit is lost.
    pub rows: Vec<Vec<Box<RawValue>>>,
    stats: Stats,
    /// These three only of a search's table.
    #[serde(default)]
    pub sql: String,
    #[serde(default)]
    pub more: bool,
    #[serde(default)]
    pub skipped: Vec<Option<u64>>,
}

pub async fn run(args: Args) -> Result<()> {
    let sql = match args.sql {
        Some(sql) => sql,
        None if io::stdin().is_terminal() => {
            return Err(Failure::Mistake(
                "give a query, such as: stratum sql 'SELECT count(*) FROM logs'".into(),
            ));
        }
        None => io::read_to_string(io::stdin())
            .map_err(|error| Failure::Other(format!("cannot read stdin: {error}")))?,
    };
    let request = json!({ "sql": sql, "timeout_ms": args.timeout.as_millis() as u64 });
    let answer: Answer = args
        .connection
        .open()?
        .query("/api/v1/sql", &request, *args.timeout, |so_far, out| {
            write_table(out, so_far)
        })
        .await?;
    print(&answer, args.json)
}

/// As a table on a terminal, and otherwise as lines.
pub fn print(answer: &Answer, as_json: bool) -> Result<()> {
    let mut out = output::stdout();
    if !as_json && output::is_terminal() {
        write_table(&mut out, answer)?;
    } else {
        write_lines(&mut out, answer, as_json)?;
    }
    out.flush()?;
    output::footnote(
        &output::counted(answer.rows.len() as u64, "row"),
        &answer.stats,
    );
    Ok(())
}

pub fn write_lines(out: &mut impl Write, answer: &Answer, as_json: bool) -> io::Result<()> {
    let keys = distinct(&answer.columns);
    for row in &answer.rows {
        let line = if as_json {
            let mut object = Vec::new();
            serde_json::Serializer::new(&mut object).collect_map(keys.iter().zip(row))?;
            output::inert_json(&String::from_utf8_lossy(&object)).to_string()
        } else {
            tab_separated(row)
        };
        writeln!(out, "{line}")?;
    }
    Ok(())
}

pub fn tab_separated(row: &[Box<RawValue>]) -> String {
    let mut texts = row.iter().map(|cell| text(cell).unwrap_or_default());
    texts.join("\t")
}

/// The values of an object's members, in their order. Its keys may repeat.
pub fn cells_of(object: &RawValue) -> io::Result<Vec<Box<RawValue>>> {
    struct Cells;
    impl<'de> Visitor<'de> for Cells {
        type Value = Vec<Box<RawValue>>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a row")
        }

        fn visit_map<M: MapAccess<'de>>(
            self,
            mut members: M,
        ) -> std::result::Result<Self::Value, M::Error> {
            let next = || members.next_entry::<IgnoredAny, _>().transpose();
            std::iter::from_fn(next).map_ok(|it| it.1).collect()
        }
    }
    Ok(object.deserialize_map(Cells)?)
}

/// Of equal keys in an object, readers keep one. So a second `k` becomes `k:1`.
fn distinct(columns: &[String]) -> Vec<String> {
    let mut keys = Vec::new();
    for name in columns {
        let mut numbered = (1..).map(|number| format!("{name}:{number}"));
        keys.push(
            match keys.contains(name) {
                true => numbered.find(|it| !keys.contains(it) && !columns.contains(it)),
                false => Some(name.clone()),
            }
            .expect("there are more numbers than columns"),
        );
    }
    keys
}

pub fn write_table(out: &mut impl Write, answer: &Answer) -> io::Result<()> {
    let columns = answer
        .columns
        .iter()
        .zip(&answer.types)
        .map(|(name, kind)| match kind.as_str() {
            "integer" | "float" | "decimal" => (name.as_str(), Alignment::Right),
            _ => (name.as_str(), Alignment::Left),
        });
    let shown = |cell: &RawValue| text(cell).unwrap_or_else(|| style("NULL").dim().to_string());
    let rows = answer
        .rows
        .iter()
        .map(|row| row.iter().map(|cell| shown(cell)).collect())
        .collect_vec();
    output::table(out, &columns.collect_vec(), &rows)
}

/// `None` for NULL.
fn text(cell: &RawValue) -> Option<String> {
    serde_json::from_str(cell.get())
        .unwrap_or_else(|_| Some(cell.get().to_owned()))
        .map(|text| inert(&text))
}
