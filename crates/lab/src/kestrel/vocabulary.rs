//! The words of lifelike logs: a few hundred English ones that every service uses, and made-up
//! names without end.

use std::sync::LazyLock;

use super::dice::Dice;

const NOUNS: &str = "request connection session transaction message event task record response \
    payment account batch token lock queue cache partition entry client worker handler job state \
    ledger order policy card merchant update config snapshot lease replica resource service index \
    schedule invoice transfer rule channel segment balance header stream consumer limit key offset \
    pool backend quota certificate signature refund profile route payload version wallet mandate \
    receipt leader shard cursor journal volume network secret filter window report gateway \
    callback context deadline subscription settlement notification checkpoint authorization \
    manifest heartbeat reservation statement dispute device tenant region endpoint schema table \
    column socket thread buffer timer metric sample digest bucket object archive export template \
    provider issuer acquirer terminal voucher coupon surcharge chargeback beneficiary instrument \
    allocation inventory migration credential principal audience grant scope claim challenge \
    watermark tombstone quorum epoch ballot follower observer semaphore mutex latch barrier";

const VERBS: &str = "processed received updated created loaded sent started finished acquired \
    released found checking running fetched stored published resolved scheduled validated applied \
    removed skipped refreshed opened closed registered selected returned calling building reading \
    writing waiting syncing committed accepted matched merged flushed evicted renewed verified \
    queued dispatched restored assigned computed parsed encoded signed reserved settled posted \
    attached detached rotated migrated rebalanced replayed compacted promoted drained suspended";

const TROUBLES: &str = "failed timed-out rejected unavailable missing invalid refused expired \
    aborted interrupted exhausted unreachable throttled stale corrupt duplicated declined \
    cancelled locked overflowed unauthorized malformed conflicting truncated orphaned stuck";

const LINKS: [&str; 12] = [
    "for", "from", "to", "in", "on", "with", "of", "after", "by", "for the", "in the", "without",
];

const CONSONANTS: &[u8] = b"tnrslkmpvgdhzbwj";
const VOWELS: &[u8] = b"aoiu";
/// How many made-up names the company's programmers share.
const JARGON: f64 = 200_000.0;

struct Lists {
    nouns: Vec<&'static str>,
    verbs: Vec<&'static str>,
    troubles: Vec<String>,
}

static LISTS: LazyLock<Lists> = LazyLock::new(|| Lists {
    nouns: NOUNS.split(' ').collect(),
    verbs: VERBS.split(' ').collect(),
    troubles: TROUBLES
        .split(' ')
        .map(|trouble| trouble.replace('-', " "))
        .collect(),
});

/// Below `bound`, with chances that fall as 1/rank, as those of words do.
pub(super) fn zipf(dice: &mut Dice, bound: f64) -> u64 {
    (bound + 1.0).powf(dice.fraction()) as u64 - 1
}

fn favouring_the_first<'a, T>(list: &'a [T], dice: &mut Dice) -> &'a T {
    let fraction = dice.fraction();
    &list[(fraction * fraction * list.len() as f64) as usize]
}

pub(super) fn verb(dice: &mut Dice) -> &'static str {
    favouring_the_first::<&str>(&LISTS.verbs, dice)
}

pub(super) fn trouble(dice: &mut Dice) -> &'static str {
    favouring_the_first(&LISTS.troubles, dice).as_str()
}

pub(super) fn link(dice: &mut Dice) -> &'static str {
    dice.pick(&LINKS)
}

pub(super) fn english_noun(dice: &mut Dice) -> &'static str {
    favouring_the_first::<&str>(&LISTS.nouns, dice)
}

/// English four times in five, and otherwise the company's jargon.
pub(super) fn write_noun(text: &mut String, dice: &mut Dice) {
    if dice.chance(0.8) {
        text.push_str(english_noun(dice));
    } else {
        write_name(text, zipf(dice, JARGON));
    }
}

/// As [`write_noun`], with a capital.
pub(super) fn write_capitalised(text: &mut String, dice: &mut Dice) {
    let start = text.len();
    write_noun(text, dice);
    text[start..=start].make_ascii_uppercase();
}

/// A word of two or more syllables, different for each number. It has no digit and is not
/// hexadecimal, so nothing tells it from a word of the language.
pub(super) fn write_name(text: &mut String, number: u64) {
    let mut rest = number + 64;
    while rest > 0 {
        text.push(CONSONANTS[(rest % 16) as usize].into());
        text.push(VOWELS[(rest / 16 % 4) as usize].into());
        rest /= 64;
    }
    text.push('x');
}

/// A different one for each user. About one in twenty has no digit.
pub(super) fn email_address(user: u64) -> String {
    let mut text = String::new();
    write_name(&mut text, user % 64);
    text.push('.');
    write_name(&mut text, user / 64 % 3_125);
    let number = Some(user / 200_000).filter(|number| *number > 0);
    text.extend(number.map(|number| number.to_string()));
    text + ["@example.com", "@mail.example.org", "@example.net"][(user % 3) as usize]
}
