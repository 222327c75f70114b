//! Everything that Stratum's documents promise and that a client or an operator can observe.

use serde::Serialize;

macro_rules! promises {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
        pub enum Promise { $(#[doc = $text] $name,)* }

        impl Promise {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            pub fn text(self) -> &'static str {
                match self { $(Self::$name => $text,)* }
            }
        }
    };
}

promises! {
    Durable: "An acked record is in every later snapshot, until it expires.",
    Once: "A request is stored once, whichever nodes get it, however often, however much later and however regrouped.",
    Whole: "A request, acked or not, is wholly there or wholly absent.",
    Distinct: "Equal records are all kept, and so are repeats under another key, or with no identity.",
    Intact: "Records come back as they were sent, and none that was not sent.",
    Fresh: "A query sees all that was acked before it began.",
    StaleBound: "An answer marked stale misses only what was acked within the stale limit.",
    OneSnapshot: "Every kind of answer agrees with every other on what a snapshot holds.",
    Repeatable: "A snapshot read twice, on any nodes, gives the same answer.",
    SnapshotLifetime: "A snapshot can be read again for its lifetime.",
    ExactCounts: "Counts are exact, whether they come from scans, rollups, summaries or caches.",
    ExactLookups: "Lookups by token, substring or trace, and the newest lines, skip nothing that matches.",
    ExactJoins: "A join on trace ids finds every log of the trace, once.",
    ExactWideJoins: "Inner, outer, semi and anti joins of many traces, and distinct counts, are exact, however they are shared out.",
    ExactPages: "A search's pages, from any nodes, are of one snapshot and skip nothing.",
    ExactTail: "The tail, on any nodes, gives all that was stored after its start and nothing older.",
    WholeTraces: "A trace comes whole, and a search returns the newest traces that match.",
    EveryRoute: "Flight SQL, Jaeger's version 3, histograms, values and ranges from `now` are as exact as the rest.",
    RoundBounds: "Rounding only widens a range, to multiples of 10 s, by at most a sixtieth of it or 10 s at each end.",
    EveryInput: "Lines, documents, Loki's entries and logs with a uid are stored whole and once, and stay until they are purged.",
    ExactPanels: "A search that many ask at once, again and again, rounded or not, is fresh and exact each time.",
    SomeServices: "A key for some services reads exactly their records, and stores exactly theirs of a request that has others, which the reply counts.",
    Isolated: "A tenant's answers hold all of its own data, and no row, name or count of another's.",
    KeysHold: "No key or a wrong one is a 401, and a missing scope a 403.",
    PartialOnRequest: "An answer is partial only if that was allowed, and even then holds nothing false.",
    RetryableRefusal: "A good write is acked or refused retryably, never with a status that drops it.",
    Rejections: "Exactly the records that can never be stored are rejected, whatever a node's clock says, and those repeats that chance could explain.",
    QueryStatus: "A query fails only with a documented status, and only for a cause.",
    HonestCause: "Lateness is no 503 and no partial answer, and damage fails no query that allowed one.",
    FilesOutliveReaders: "No file is deleted while a readable snapshot lists it.",
    DamageNamed: "A damaged or lost data file gives an error that names it.",
    Expiry: "Records past the retention expire.",
    Fires: "A rule fires for every record that was acked, however late, and the receiver is told.",
    StaysSaved: "A saved thing is read on any node as it was last confirmed, or as it was sent since.",
    ExpiryByRule: "Records past their rule's retention expire, and no retry brings them back.",
    Purged: "Once a purge is removed no new snapshot has its records, whatever is retried or recovered.",
    Erased: "Every purge ends up erased.",
    RemovesNoOther: "A purge or a rule removes no record but its own, and none early.",
    Restores: "A finished backup can be served, has once all that was acked before it began, and knows its retries.",
    StopsWhenUnsafe: "With conditional PUTs ignored or an older catalog, nothing new is acked, and the cause is named.",
    Recovers: "No node dies of itself, and after a fault every node acks and answers again unaided.",
    MemoryBound: "A node stays under --memory.",
    LevelMemory: "From the middle fifth of an hour's soak to the last, the leader grows by at most 5% of --memory.",
    CacheBound: "What a node keeps on its disk stays under --cache-size.",
    NoOrphans: "After the collection delay the bucket holds just what the catalog knows.",
    Verified: "`stratum verify` finds every live object under its name, undamaged, and the bucket holds no others.",
    Settles: "Once the load stops, the compaction backlog falls to 0.",
    Failover: "When the leader dies, acks resume within 6 s and queries are answered meanwhile.",
    Handover: "After SIGTERM a node drains, and a leader hands over within 3 s.",
    StepsAside: "A node that loses the bucket or its peers is not ready within 5 s, and a fault that all share leaves all ready.",
    PassesOn: "No query fails on a node whose link to the bucket is lost or slow.",
    LeadMoves: "A leader that loses the bucket or its peers stops acks for at most 4 s, and a slow one hands over within 15 s.",
    QuickRefusal: "While the bucket is silent no write waits over 4 s, and once that is known, none over 1 s.",
    ReadsWhenFull: "While the bucket refuses writes, queries are fresh and nodes start.",
    OutlastsSlowNode: "A busy server with a quarter of its speed steps aside within 10 s, and from then on no query fails.",
    OutlastsThrottling: "While the bucket allows 40% of the requests, acks go on, and after 10 s under 5% of the queries fail.",
    OutlastsZone: "When the leader and a compactor fall silent together, acks resume within 6 s, and after 10 s no query of the others fails.",
    OverloadRate: "Under fivefold overload the acked rate stays above 80% of its peak.",
}
