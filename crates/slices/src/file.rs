//! `slices.json`: every charger's quorum set, in the form that stellarbeat and `fbas_analyzer` use.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::Identifiers;
use serde::{Deserialize, Serialize};

use crate::{NamedQuorumSet, ResolveError};

#[derive(Debug, thiserror::Error)]
pub enum SlicesFileError {
    #[error("cannot access {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is not a list of publicKey and quorumSet objects")]
    Json { path: PathBuf, source: serde_json::Error },
    #[error("{path}: publicKey {name:?} appears twice")]
    DuplicateCharger { path: PathBuf, name: String },
    #[error("{path}: publicKey {name:?} is not in the roster")]
    UnknownCharger { path: PathBuf, name: String },
    #[error("{path}: charger {name:?} has no quorumSet")]
    MissingQuorumSet { path: PathBuf, name: String },
    #[error("{path}: invalid quorumSet for publicKey {name:?}")]
    InvalidQuorumSet { path: PathBuf, name: String, source: ResolveError },
}

/// Crawlers add many other keys, which are ignored.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct JsonNode {
    public_key: String,
    quorum_set: Option<JsonQuorumSet>,
}

#[derive(Deserialize, Serialize)]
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

/// The contents of a `slices.json`, not yet matched to a roster.
#[derive(Clone, Debug)]
struct SlicesFile {
    path: PathBuf,
    nodes: Vec<(String, Option<NamedQuorumSet>)>,
}

impl SlicesFile {
    fn read(path: &Path) -> Result<Self, SlicesFileError> {
        let bytes = fs::read(path).map_err(|source| SlicesFileError::Io { path: path.into(), source })?;
        let nodes: Vec<JsonNode> =
            serde_json::from_slice(&bytes).map_err(|source| SlicesFileError::Json { path: path.into(), source })?;
        let mut names = std::collections::HashSet::new();
        if let Some(node) = nodes.iter().find(|node| !names.insert(&node.public_key)) {
            return Err(SlicesFileError::DuplicateCharger { path: path.into(), name: node.public_key.clone() });
        }
        let nodes = nodes.into_iter().map(|node| (node.public_key, node.quorum_set.map(Into::into))).collect();
        Ok(Self { path: path.into(), nodes })
    }

    /// Returns one validated quorum set for each of `charger_ids`, in that order. The file must list exactly those.
    fn resolve_roster(&self, charger_ids: &[impl AsRef<str>]) -> Result<Vec<QuorumSet>, SlicesFileError> {
        let indexes: HashMap<&str, NodeIndex> = charger_ids.iter().map(AsRef::as_ref).zip(0..).collect();
        let mut quorum_sets = vec![None; charger_ids.len()];
        for (name, named_set) in &self.nodes {
            let Some(&index) = indexes.get(name.as_str()) else {
                return Err(SlicesFileError::UnknownCharger { path: self.path.clone(), name: name.clone() });
            };
            let resolved = named_set.as_ref().map(|set| set.resolve_names(&|name| indexes.get(name).copied()));
            quorum_sets[index as usize] = resolved.transpose().map_err(|source| self.wrap_error(name, source))?;
        }
        let report_missing =
            |name: &str| SlicesFileError::MissingQuorumSet { path: self.path.clone(), name: name.into() };
        charger_ids
            .iter()
            .zip(quorum_sets)
            .map(|(name, set)| set.ok_or_else(|| report_missing(name.as_ref())))
            .collect()
    }

    /// Returns the nodes that have a quorum set, with that set. Adds every new name to `names`.
    fn intern_names(&self, names: &mut Identifiers) -> Result<Vec<(NodeIndex, QuorumSet)>, SlicesFileError> {
        let nodes: Vec<NodeIndex> = self.nodes.iter().map(|(name, _)| names.intern(name)).collect();
        let mut quorum_sets = Vec::new();
        for (node, (name, named_set)) in nodes.into_iter().zip(&self.nodes) {
            let Some(named_set) = named_set else { continue };
            let resolved = named_set.map_names(&mut |validator| Some(names.intern(validator)));
            let quorum_set = resolved.map_err(|source| self.wrap_error(name, source))?;
            quorum_sets.push((node, quorum_set));
        }
        Ok(quorum_sets)
    }

    fn wrap_error(&self, name: &str, source: ResolveError) -> SlicesFileError {
        SlicesFileError::InvalidQuorumSet { path: self.path.clone(), name: name.into(), source }
    }
}

/// Reads one validated quorum set for each of `charger_ids`, in that order.
pub fn read_slices(path: &Path, charger_ids: &[impl AsRef<str>]) -> Result<Vec<QuorumSet>, SlicesFileError> {
    SlicesFile::read(path)?.resolve_roster(charger_ids)
}

/// Reads files without a roster. Returns every name in any of them, and each file's quorum sets, indexed by those
/// names.
///
/// Crawled files name nodes that they do not describe, and have thresholds above the member count. Both give an
/// unsatisfiable set, so the result is for analysis only.
pub fn read_slices_for_analysis(paths: &[&Path]) -> Result<(Vec<String>, Vec<Vec<QuorumSet>>), SlicesFileError> {
    let mut names = Identifiers::default();
    let files: Vec<_> =
        paths.iter().map(|path| SlicesFile::read(path)?.intern_names(&mut names)).collect::<Result<_, _>>()?;
    let names = names.into_ids();
    let index_by_node = |described: Vec<(NodeIndex, QuorumSet)>| {
        let mut quorum_sets = vec![QuorumSet::new_flat(1, []); names.len()];
        described.into_iter().for_each(|(node, quorum_set)| quorum_sets[node as usize] = quorum_set);
        quorum_sets
    };
    let configurations = files.into_iter().map(index_by_node).collect();
    Ok((names, configurations))
}

/// Writes `quorum_sets`, which is indexed like `charger_ids`, with one charger per line.
pub fn write_slices(
    path: &Path,
    charger_ids: &[impl AsRef<str>],
    quorum_sets: &[QuorumSet],
) -> Result<(), SlicesFileError> {
    assert_eq!(charger_ids.len(), quorum_sets.len(), "one quorum set per charger");
    let get_name = |node: NodeIndex| charger_ids[node as usize].as_ref().to_owned();
    let format_line = |(node, quorum_set)| {
        let quorum_set = Some(NamedQuorumSet::from_indexed(quorum_set, &get_name).into());
        serde_json::to_string(&JsonNode { public_key: get_name(node), quorum_set }).expect("all keys are strings")
    };
    let lines: Vec<String> = (0..).zip(quorum_sets).map(format_line).collect();
    fs::write(path, format!("[\n{}\n]\n", lines.join(",\n")))
        .map_err(|source| SlicesFileError::Io { path: path.into(), source })
}
