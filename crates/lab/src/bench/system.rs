//! The stores that can be measured, and all that differs between them once they run.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::answer::QueryReply;
use super::question::Question;
use super::{clickhouse, stratum};
use crate::client::{Client, Fleet};
use crate::load::Exporter;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[value(rename_all = "lower")]
pub enum System {
    #[default]
    Stratum,
    /// One server, with the cores, memory and cache of all the nodes together.
    ClickHouse,
}

impl System {
    /// Only OTLP is ever gzipped.
    pub fn exporter(self, nodes: &Fleet, gzip: bool) -> Exporter {
        match self {
            Self::Stratum => Exporter::new(nodes, gzip),
            Self::ClickHouse => Exporter::new(nodes, false).encoding(clickhouse::transcode),
        }
    }

    pub async fn ask(
        self,
        node: &Client,
        question: &Question,
        timeout: Duration,
    ) -> Result<QueryReply> {
        match self {
            Self::Stratum => stratum::ask(node, question, timeout).await,
            Self::ClickHouse => clickhouse::ask(node, question, timeout).await,
        }
    }

    pub fn phrase(self, question: &Question) -> String {
        match self {
            Self::Stratum => stratum::phrase(question),
            Self::ClickHouse => clickhouse::phrase(question),
        }
    }
}
