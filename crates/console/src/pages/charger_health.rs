//! Why a charger needs attention.

use cowbridge_treasury::{ChargerRow, DAY_S, Standing};

use crate::format::format_duration;
use crate::widgets::Severity;

/// Updates from a remote charger normally take up to three days.
const MAX_SILENCE_S: i64 = 7 * DAY_S;

/// Most urgent first.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum ProblemKind {
    Convicted,
    Silent,
}

impl ProblemKind {
    pub const ALL: [Self; 2] = [Self::Convicted, Self::Silent];

    /// Returns the value of the parameter `problem`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Convicted => "convicted",
            Self::Silent => "silent",
        }
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::Convicted => "Convicted of tampering",
            Self::Silent => "No updates for a week",
        }
    }

    pub fn get_severity(self) -> Severity {
        match self {
            Self::Convicted => Severity::Error,
            Self::Silent => Severity::Warning,
        }
    }
}

pub struct Problem {
    pub kind: ProblemKind,
    pub text: String,
}

/// Most urgent first.
pub fn list_problems(charger: &ChargerRow, now: i64) -> Vec<Problem> {
    let silence = match charger.news_time {
        None => Some("never heard from".into()),
        Some(time) => (now - time > MAX_SILENCE_S).then(|| format!("silent for {}", format_duration(now - time))),
    };
    let texts = match charger.standing {
        Standing::Retired => vec![],
        // Once it is silent, it has been switched off.
        Standing::Convicted => vec![(ProblemKind::Convicted, silence.is_none().then(|| "convicted".into()))],
        Standing::Good => vec![(ProblemKind::Silent, silence.filter(|_| charger.retirement_time.is_none()))],
    };
    texts.into_iter().filter_map(|(kind, text)| Some(Problem { kind, text: text? })).collect()
}

/// Chargers without a problem come last, and keep their order.
pub fn sort_by_urgency(chargers: &mut [ChargerRow], now: i64) {
    chargers.sort_by_cached_key(|charger| {
        let urgency =
            list_problems(charger, now).first().map(|problem| (problem.kind, charger.news_time.unwrap_or(now)));
        (urgency.is_none(), urgency)
    });
}
