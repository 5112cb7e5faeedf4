//! `slices.json`: every charger's quorum sets, in the form that stellarbeat and `fbas_analyzer` use. `plan.json`: one
//! set per valley, which all chargers share.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, io};

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::{Charger, Identifiers};
use serde::{Deserialize, Serialize, de};

use crate::{NamedQuorumSet, QuorumPlan, ResolveError, ValleySets};

#[derive(Debug, thiserror::Error)]
pub enum SlicesFileError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is neither a list of publicKey and quorumSet objects, nor an object with a quorum set per valley")]
    Json { path: PathBuf, source: serde_json::Error },
    #[error("{path}: publicKey {name:?} appears twice")]
    DuplicateCharger { path: PathBuf, name: String },
    #[error("{path}: publicKey {name:?} is not in the roster")]
    UnknownCharger { path: PathBuf, name: String },
    #[error("{path}: charger {name:?} has no quorumSet")]
    MissingQuorumSet { path: PathBuf, name: String },
    #[error("{path}: invalid quorumSet for publicKey {name:?}")]
    InvalidQuorumSet { path: PathBuf, name: String, source: ResolveError },
    #[error("{path}: invalid quorum set for valley {valley:?}")]
    InvalidValleySet { path: PathBuf, valley: String, source: ResolveError },
    #[error("{path}: valley {valley:?} is not in the roster")]
    UnknownValley { path: PathBuf, valley: String },
    #[error("{path}: valley {valley:?} has no quorum set")]
    MissingValleySet { path: PathBuf, valley: String },
    #[error("{path}: valleyQuorumSetsOf names {name:?}, which has no valleyQuorumSets")]
    UnknownReference { path: PathBuf, name: String },
}

#[derive(Default, Serialize)]
struct JsonValleySets(BTreeMap<String, JsonQuorumSet>);

/// A plain map would silently keep the last set of a valley that appears twice.
impl<'de> Deserialize<'de> for JsonValleySets {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> de::Visitor<'de> for JsonValleySets {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object with a quorum set per valley")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((valley, set)) = map.next_entry::<String, _>()? {
            if self.0.insert(valley.clone(), set).is_some() {
                return Err(de::Error::custom(format!("valley {valley:?} appears twice")));
            }
        }
        Ok(self)
    }
}

/// Crawlers add many other keys, which are ignored.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct JsonNode {
    public_key: String,
    /// The charger's default set.
    quorum_set: Option<JsonQuorumSet>,
    #[serde(skip_serializing_if = "Option::is_none")]
    valley_quorum_sets: Option<JsonValleySets>,
    /// The `public_key` of a charger with the same `valley_quorum_sets`. Repeating them would take 30 MB at full size.
    #[serde(skip_serializing_if = "Option::is_none")]
    valley_quorum_sets_of: Option<String>,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct JsonQuorumSet {
    /// stellarbeat writes 2^53 - 1 for a node whose quorum set it does not know.
    threshold: u64,
    #[serde(default)]
    validators: Vec<String>,
    #[serde(default)]
    inner_quorum_sets: Vec<JsonQuorumSet>,
}

impl From<NamedQuorumSet> for JsonQuorumSet {
    fn from(set: NamedQuorumSet) -> Self {
        let inner_quorum_sets = set.inner_sets.into_iter().map(Self::from).collect();
        Self { threshold: set.threshold.into(), validators: set.validators, inner_quorum_sets }
    }
}

impl From<JsonQuorumSet> for NamedQuorumSet {
    fn from(set: JsonQuorumSet) -> Self {
        let inner_sets = set.inner_quorum_sets.into_iter().map(Self::from).collect();
        Self { threshold: set.threshold.try_into().unwrap_or(u32::MAX), validators: set.validators, inner_sets }
    }
}

type Resolver<'a> = dyn FnMut(NamedQuorumSet) -> Result<QuorumSet, ResolveError> + 'a;

/// The contents of either kind of file, not yet matched to a roster.
struct SlicesFile {
    path: PathBuf,
    /// Empty for a `plan.json`.
    nodes: Vec<JsonNode>,
    /// `None` for a `slices.json`.
    shared_sets: Option<JsonValleySets>,
}

impl SlicesFile {
    fn read(path: &Path) -> Result<Self, SlicesFileError> {
        let text = fs::read_to_string(path).map_err(|source| SlicesFileError::Io { path: path.into(), source })?;
        let text = text.trim_start_matches('\u{feff}');
        let wrap_error = |source| SlicesFileError::Json { path: path.into(), source };
        let (nodes, shared_sets): (Vec<JsonNode>, _) = match text.trim_start().starts_with('{') {
            true => (Vec::new(), Some(serde_json::from_str(text).map_err(wrap_error)?)),
            false => (serde_json::from_str(text).map_err(wrap_error)?, None),
        };
        let mut names = std::collections::HashSet::new();
        if let Some(node) = nodes.iter().find(|node| !names.insert(&node.public_key)) {
            return Err(SlicesFileError::DuplicateCharger { path: path.into(), name: node.public_key.clone() });
        }
        Ok(Self { path: path.into(), nodes, shared_sets })
    }

    /// Adds every charger that the file describes or names to `names`.
    fn intern_names(&self, names: &mut Identifiers) {
        self.nodes.iter().for_each(|node| _ = names.intern(&node.public_key));
        let valley_sets = self.nodes.iter().flat_map(|node| &node.valley_quorum_sets).chain(&self.shared_sets);
        let default_sets = self.nodes.iter().flat_map(|node| &node.quorum_set);
        default_sets.chain(valley_sets.flat_map(|sets| sets.0.values())).for_each(|set| set.intern_names(names));
    }

    /// Returns the sets of the chargers `names`. One without a default set gets `missing_set`, or else is an error. The
    /// default set of a `plan.json` is that of its first valley.
    fn resolve_plan(
        &self,
        names: &[&str],
        resolve: &mut Resolver,
        missing_set: Option<&QuorumSet>,
    ) -> Result<QuorumPlan, SlicesFileError> {
        let path = || self.path.clone();
        if let Some(shared_sets) = &self.shared_sets {
            let valley_sets = self.resolve_valley_sets(shared_sets, resolve)?;
            let default_set =
                valley_sets.values().next().map_or_else(create_unsatisfiable_set, |set| QuorumSet::clone(set));
            return Ok(QuorumPlan { valley_sets, ..vec![default_set; names.len()].into() });
        }
        let nodes: HashMap<&str, &JsonNode> = self.nodes.iter().map(|node| (&*node.public_key, node)).collect();
        let mut listed_sets = HashMap::from([(None, ValleySets::new())]);
        for node in &self.nodes {
            if let Some(sets) = &node.valley_quorum_sets {
                listed_sets.insert(Some(&*node.public_key), self.resolve_valley_sets(sets, resolve)?);
            }
        }
        let (mut default_sets, mut sources) = (Vec::new(), Vec::new());
        for &name in names {
            let node = nodes.get(name);
            let resolved = node.and_then(|node| node.quorum_set.clone()).map(|set| resolve(set.into())).transpose();
            let resolved = resolved.map_err(|source| SlicesFileError::InvalidQuorumSet {
                path: path(),
                name: name.into(),
                source,
            })?;
            default_sets.push(resolved.or_else(|| missing_set.cloned()).ok_or(name));
            let reference = node.and_then(|node| node.valley_quorum_sets_of.as_deref());
            if let Some(reference) = reference.filter(|_| !listed_sets.contains_key(&reference)) {
                return Err(SlicesFileError::UnknownReference { path: path(), name: reference.into() });
            }
            sources.push(if listed_sets.contains_key(&Some(name)) { Some(name) } else { reference });
        }
        let default_sets: Result<Vec<QuorumSet>, &str> = default_sets.into_iter().collect();
        let report_missing = |name: &str| SlicesFileError::MissingQuorumSet { path: path(), name: name.into() };
        let mut plan = QuorumPlan::from(default_sets.map_err(report_missing)?);
        let mut source_counts: BTreeMap<Option<&str>, usize> = BTreeMap::new();
        sources.iter().for_each(|&source| *source_counts.entry(source).or_default() += 1);
        let common_source = source_counts.into_iter().max_by_key(|&(_, count)| count).and_then(|(source, _)| source);
        plan.valley_sets = listed_sets[&common_source].clone();
        let owners = (0..).zip(sources).filter(|(_, source)| listed_sets[source] != plan.valley_sets);
        plan.owner_valley_sets =
            owners.map(|(charger, source)| (NodeIndex(charger), listed_sets[&source].clone())).collect();
        Ok(plan)
    }

    fn resolve_valley_sets(
        &self,
        sets: &JsonValleySets,
        resolve: &mut Resolver,
    ) -> Result<ValleySets, SlicesFileError> {
        let resolve_valley = |(valley, set): (&String, &JsonQuorumSet)| match resolve(set.clone().into()) {
            Ok(set) => Ok((valley.clone(), set.into())),
            Err(source) => {
                Err(SlicesFileError::InvalidValleySet { path: self.path.clone(), valley: valley.clone(), source })
            }
        };
        sets.0.iter().map(resolve_valley).collect()
    }
}

impl JsonQuorumSet {
    fn from_indexed(set: &QuorumSet, chargers: &[Charger]) -> Self {
        NamedQuorumSet::from_indexed(set, &|node| chargers[node].id.clone()).into()
    }

    fn intern_names(&self, names: &mut Identifiers) {
        self.validators.iter().for_each(|name| _ = names.intern(name));
        self.inner_quorum_sets.iter().for_each(|inner| inner.intern_names(names));
    }
}

fn create_unsatisfiable_set() -> QuorumSet {
    QuorumSet::new_flat(1, [])
}

/// Reads a `slices.json`, which must list exactly `chargers`, or a `plan.json`, which must list exactly their valleys.
/// All sets are validated.
pub fn read_slices(path: &Path, chargers: &[Charger]) -> Result<QuorumPlan, SlicesFileError> {
    let file = SlicesFile::read(path)?;
    let names = Vec::from_iter(chargers.iter().map(|charger| charger.id.as_str()));
    let indexes: HashMap<&str, NodeIndex> =
        names.iter().copied().zip((0..).map(NodeIndex)).filter(|(name, _)| !name.is_empty()).collect();
    if let Some(node) = file.nodes.iter().find(|node| !indexes.contains_key(node.public_key.as_str())) {
        return Err(SlicesFileError::UnknownCharger { path: path.into(), name: node.public_key.clone() });
    }
    // The vacant row takes the sets of the first charger.
    let names = Vec::from_iter(chargers.iter().map(|row| if row.is_vacant() { names[0] } else { row.id.as_str() }));
    let plan = file.resolve_plan(&names, &mut |set| set.resolve_names(&|name| indexes.get(name).copied()), None)?;
    let is_unknown = |valley: &&str| chargers.iter().all(|charger| charger.valley != *valley);
    if let Some(valley) = plan.collect_valleys().into_iter().find(is_unknown) {
        return Err(SlicesFileError::UnknownValley { path: path.into(), valley: valley.into() });
    }
    match chargers.iter().find(|charger| file.shared_sets.is_some() && !plan.valley_sets.contains_key(&charger.valley))
    {
        Some(charger) => Err(SlicesFileError::MissingValleySet { path: path.into(), valley: charger.valley.clone() }),
        None => Ok(plan),
    }
}

/// Reads files without a roster. Returns every name in any of them, and each file's plan, indexed by those names.
///
/// Crawled files name nodes that they do not describe, and have thresholds above the member count. Both give an
/// unsatisfiable set, so the result is for analysis only.
pub fn read_slices_for_analysis(paths: &[&Path]) -> Result<(Vec<String>, Vec<QuorumPlan>), SlicesFileError> {
    let files: Vec<SlicesFile> = paths.iter().map(|path| SlicesFile::read(path)).collect::<Result<_, _>>()?;
    let mut identifiers = Identifiers::default();
    files.iter().for_each(|file| file.intern_names(&mut identifiers));
    let identifiers = identifiers.into_ids();
    let names = Vec::from_iter(identifiers.iter().map(String::as_str));
    let indexes: HashMap<&str, NodeIndex> = names.iter().copied().zip((0..).map(NodeIndex)).collect();
    let mut resolve = |set: NamedQuorumSet| set.map_names(&mut |name| indexes.get(name).copied());
    let plans = files.iter().map(|file| file.resolve_plan(&names, &mut resolve, Some(&create_unsatisfiable_set())));
    let plans = plans.collect::<Result<_, _>>()?;
    Ok((identifiers, plans))
}

/// Writes `plan` as a `slices.json`, with one charger per line.
pub fn write_slices(path: &Path, chargers: &[Charger], plan: &QuorumPlan) -> Result<(), SlicesFileError> {
    assert_eq!(chargers.len(), plan.count_chargers(), "one quorum set per charger");
    let mut listing_chargers: HashMap<&ValleySets, &str> = HashMap::new();
    let mut lines = Vec::new();
    for (index, (charger, default_set)) in NodeIndex::enumerate(chargers.iter().zip(&plan.default_sets)) {
        if charger.is_vacant() {
            continue;
        }
        let sets = plan.get_valley_sets(index);
        let source = (!sets.is_empty()).then(|| *listing_chargers.entry(sets).or_insert(&charger.id));
        lines.push(format_json(&JsonNode {
            public_key: charger.id.clone(),
            quorum_set: Some(JsonQuorumSet::from_indexed(default_set, chargers)),
            valley_quorum_sets: (source == Some(&charger.id)).then(|| name_valley_sets(sets, chargers)),
            valley_quorum_sets_of: source.filter(|&source| source != charger.id).map(String::from),
        }));
    }
    write_text(path, format!("[\n{}\n]\n", lines.join(",\n")))
}

/// Writes `sets` as a `plan.json`, with one valley per line.
pub fn write_valley_sets(path: &Path, chargers: &[Charger], sets: &ValleySets) -> Result<(), SlicesFileError> {
    let format_line = |(valley, set)| format!("{}:{}", format_json(&valley), format_json(&set));
    let lines = Vec::from_iter(name_valley_sets(sets, chargers).0.into_iter().map(format_line));
    write_text(path, format!("{{\n{}\n}}\n", lines.join(",\n")))
}

fn name_valley_sets(sets: &ValleySets, chargers: &[Charger]) -> JsonValleySets {
    JsonValleySets(
        sets.iter().map(|(valley, set)| (valley.clone(), JsonQuorumSet::from_indexed(set, chargers))).collect(),
    )
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("all keys are strings")
}

fn write_text(path: &Path, text: String) -> Result<(), SlicesFileError> {
    fs::write(path, text)
        .and_then(|()| cowbridge_storage::sync_file(path))
        .map_err(|source| SlicesFileError::Io { path: path.into(), source })
}
