//! Compares the outputs of an image's clones.

use std::collections::{BTreeMap, HashSet};

use futures::{StreamExt, stream};

use super::Cluster;

impl Cluster {
    /// Sends `payload` to each of `clone_count` workers of a function that serves one request per
    /// worker and returns an object of strings. Returns the distinct values of each key.
    pub async fn collect_clone_values(
        &self,
        function_name: &str,
        payload: &str,
        clone_count: usize,
    ) -> BTreeMap<String, HashSet<String>> {
        let invoke = async |index: usize| {
            let request_id = index.to_string();
            self.get_client()
                .invoke_until_acknowledged(function_name, &request_id, payload)
                .await
        };
        let responses: Vec<_> = stream::iter(0..clone_count)
            .map(invoke)
            .buffer_unordered(4)
            .collect()
            .await;
        let generations: HashSet<_> = responses
            .iter()
            .map(|response| response.get_generation())
            .collect();
        assert_eq!(generations.len(), clone_count);

        let mut rows: BTreeMap<String, HashSet<String>> = BTreeMap::new();
        for response in responses {
            let values: BTreeMap<String, String> = serde_json::from_str(&response.body).unwrap();
            for (row, value) in values {
                rows.entry(row).or_default().insert(value);
            }
        }
        rows
    }
}
