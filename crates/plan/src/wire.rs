//! A request as protobuf, for peers and for worker processes.
//!
//! A reader refuses a predicate, scalar or measure that it does not know. It would skip an unknown
//! field, though, and so answer another question. Raise [`VERSION`] with any field that changes an
//! answer, and with any change to the meaning of what exists.

use stratum_wire::{Error, enumeration, message, oneof};

use crate::{
    Comparison, Literal, Measure, MemberTest, Output, Pattern, Predicate, Scalar, ScanRequest,
    SortKey,
};

const VERSION: u32 = 1;

message!(ScanRequest { 1 signal, 2 times, 3 predicate, 4 output, 5 order, 6 limit, 7 joined_to, 8 ranks_read });
message!(SortKey { 1 column, 2 descending, 3 null_is_least });
oneof!(Output { 1 Rows(columns), 2 Groups { 1 keys, 2 measures } });
oneof!(Measure {
    1 CountRows,
    2 Count(of),
    3 CountDistinct(of),
    4 Sum(of),
    5 Min(of),
    6 Max(of),
    7 Average(of),
    8 Percentile(of, rank),
});
// Number 9 was a `Number` that could be infinite.
oneof!(Scalar {
    1 Column(column),
    2 Coalesce(choices),
    3 Integer(of),
    4 Float(of),
    5 Text(of),
    6 Lower(of),
    7 TimeBucket { 1 width, 2 origin },
    8 Test(predicate),
    10 Extract(of, extraction),
    11 Concat(first, second),
    12 RoundedDown(of),
    13 Number(of),
    14 Member(members),
    15 Union(texts),
    16 Stages(task, columns),
});
oneof!(Predicate {
    1 And(parts),
    2 Or(parts),
    3 Not(part),
    4 NotTrue(part),
    5 Exists(value),
    6 Compare(value, comparison, literal),
    7 In(value, literals),
    8 Matches(value, pattern),
    9 Sampled { 1 by, 2 below },
    10 HasMember(members, test),
});
oneof!(MemberTest {
    1 Exists,
    2 Equals(text),
    3 Matches(pattern),
    4 Number(comparison, text),
    5 Duration(comparison, nanos),
    6 Range(bounds),
});
oneof!(Pattern {
    1 Tokens(text),
    2 Like(text),
    3 LikeInAnyCase(text),
    4 Regex(text),
    5 Subnet(text),
});
oneof!(Literal { 1 Text(text), 2 Integer(number), 3 Float(number) });
enumeration!(Comparison { 0 Equal, 1 NotEqual, 2 Below, 3 AtMost, 4 Above, 5 AtLeast });

impl ScanRequest {
    /// Equal requests have equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        stratum_wire::encode(&(VERSION, self.clone()))
    }

    /// The inverse of [`Self::encode`]. Any bytes are safe to pass.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        match stratum_wire::decode(bytes)? {
            (VERSION,) => stratum_wire::decode(bytes).map(|(_, request): (u32, _)| request),
            _ => Err(Error::TooNew("ScanRequest")),
        }
    }
}
