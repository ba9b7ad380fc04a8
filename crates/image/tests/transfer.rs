//! Uploads and downloads through real directories and a real TLS connection.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use clonesafe_image::*;
use clonesafe_test_support::create_proptest_config;
use clonesafe_transport::{
    CertificateAuthority, ReplicaSet, Role, accept_connections, build_server,
};
use parking_lot::Mutex;
use proptest::prelude::*;
use tempfile::{TempDir, tempdir};

const MIB: usize = 1024 * 1024;

struct NoHosts;

impl PeerDirectory for NoHosts {
    fn sample_addresses(&self, _: &str, _: &str, _: usize) -> Vec<String> {
        Vec::new()
    }
}

struct Fixture {
    top: TempDir,
    input: PathBuf,
    store: MemoryStore,
}

impl Fixture {
    fn new() -> Self {
        let top = tempdir().unwrap();
        let input = top.path().join("input");
        fs::create_dir(&input).unwrap();
        let store = MemoryStore::default();
        Self { top, input, store }
    }

    fn write_random_file(&self, path: &str, size: usize, seed: u64) -> Vec<u8> {
        let mut content = vec![0; size];
        fastrand::Rng::with_seed(seed).fill(&mut content);
        let path = self.input.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, &content).unwrap();
        content
    }

    async fn upload_input(&self, store: &impl ObjectSink) -> (ObjectId, UploadProgress) {
        let last_progress = Mutex::new(UploadProgress::default());
        let report_progress = |progress| *last_progress.lock() = progress;
        let tree_id = upload_directory(store, &self.input, report_progress)
            .await
            .unwrap();
        (tree_id, last_progress.into_inner())
    }

    async fn assert_download_equals_input(&self, store: &impl ObjectStore, tree_id: ObjectId) {
        let output = tempdir().unwrap();
        download_tree(store, tree_id, output.path()).await.unwrap();
        assert_eq!(
            describe_directory(output.path()),
            describe_directory(&self.input)
        );
    }

    async fn connect_as(&self, role: Role) -> RemoteStore {
        let authority = CertificateAuthority::generate().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let gateway = authority.issue_identity(Role::Gateway, "gateway").unwrap();
        let server = build_server()
            .add_service(StoreService::new(self.store.clone(), NoHosts).into_server());
        tokio::spawn(server.serve_with_incoming(accept_connections(&gateway, listener)));
        let identity = authority.issue_identity(role, "client").unwrap();
        RemoteStore::new(ReplicaSet::new(&identity, Role::Gateway, [address]).unwrap())
    }
}

fn describe_directory(directory: &Path) -> BTreeMap<PathBuf, String> {
    let mut descriptions = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        let description = if metadata.is_dir() {
            format!("{:?}", describe_directory(&entry.path()))
        } else if metadata.is_symlink() {
            format!("-> {:?}", fs::read_link(entry.path()).unwrap())
        } else {
            let hash = blake3::hash(&fs::read(entry.path()).unwrap());
            format!("{:o} {} {hash}", metadata.mode(), metadata.mtime())
        };
        descriptions.insert(entry.file_name().into(), description);
    }
    descriptions
}

#[tokio::test]
async fn a_tree_crosses_the_network_unchanged_from_a_spawned_task() {
    let task = tokio::spawn(async {
        let fixture = Fixture::new();
        fixture.write_random_file("model", 5 * MIB + 1, 1);
        fixture.write_random_file("bin/program", 1000, 2);
        fixture.write_random_file("bin/empty", 0, 3);
        File::create(fixture.input.join("zeros"))
            .unwrap()
            .set_len(8 * MIB as u64)
            .unwrap();
        fs::set_permissions(
            fixture.input.join("bin/program"),
            Permissions::from_mode(0o555),
        )
        .unwrap();
        fs::create_dir(fixture.input.join("empty")).unwrap();
        symlink("../model", fixture.input.join("bin/link")).unwrap();
        let store = fixture.connect_as(Role::Host).await;

        let (tree_id, progress) = fixture.upload_input(&store).await;
        assert_eq!(progress.stored_bytes, 13 * MIB as u64 + 1001);
        assert_eq!(progress.sent_bytes, 7 * MIB as u64 + 1001);
        fixture.assert_download_equals_input(&store, tree_id).await;

        let (second_id, progress) = fixture.upload_input(&store).await;
        assert_eq!((second_id, progress.sent_bytes), (tree_id, 0));
    });
    task.await.unwrap();
}

#[tokio::test]
async fn a_linked_directory_shares_its_files() {
    let fixture = Fixture::new();
    fixture.write_random_file("directory/file", 10, 1);
    symlink("directory/file", fixture.input.join("link")).unwrap();
    let output = fixture.top.path().join("output");
    link_directory(&fixture.input, &output).await.unwrap();
    assert_eq!(
        describe_directory(&output),
        describe_directory(&fixture.input)
    );
    assert_eq!(output.join("directory/file").metadata().unwrap().nlink(), 2);
}

#[tokio::test]
async fn only_hosts_can_call_the_store() {
    let fixture = Fixture::new();
    let store = fixture.connect_as(Role::Ledger).await;
    let object_id = ObjectId::hash_content(b"a");
    assert!(matches!(
        store.put_object(object_id, "a".into()).await,
        Err(StoreError::Refused(_))
    ));
    assert!(matches!(
        store.get_object(object_id).await,
        Err(StoreError::Refused(_))
    ));
    assert!(matches!(
        store.find_missing(&[object_id]).await,
        Err(StoreError::Refused(_))
    ));
}

#[tokio::test]
async fn small_files_share_objects_that_survive_an_edit_and_a_move() {
    let fixture = Fixture::new();
    for index in 0..4000 {
        fixture.write_random_file(&format!("a/{}/{index}.py", index / 100), 4000, index);
    }
    fixture.upload_input(&fixture.store).await;
    let object_count = fixture.store.objects.lock().len();
    assert!(object_count < 50, "{object_count} objects");

    fs::rename(fixture.input.join("a"), fixture.input.join("root")).unwrap();
    fixture.write_random_file("root/0/1.py", 4001, 0);
    let (tree_id, progress) = fixture.upload_input(&fixture.store).await;
    assert!(
        (1..4 * MIB as u64).contains(&progress.sent_bytes),
        "{progress:?}"
    );
    fixture
        .assert_download_equals_input(&fixture.store, tree_id)
        .await;
}

#[tokio::test]
async fn memory_that_moves_by_whole_pages_keeps_most_of_its_objects() {
    let fixture = Fixture::new();
    for (path, expected_mib) in [("process.data", 0..16), ("other.data", 48..50)] {
        let content = fixture.write_random_file(path, 48 * MIB, path.len() as u64);
        fixture.upload_input(&fixture.store).await;
        fs::write(
            fixture.input.join(path),
            [&[1; 3 * 4096][..], &content].concat(),
        )
        .unwrap();
        let (tree_id, progress) = fixture.upload_input(&fixture.store).await;
        assert!(
            expected_mib.contains(&(progress.sent_bytes >> 20)),
            "{progress:?}"
        );
        fixture
            .assert_download_equals_input(&fixture.store, tree_id)
            .await;
    }
}

#[tokio::test]
async fn a_damaged_object_is_refused_until_an_upload_repairs_it() {
    let fixture = Fixture::new();
    let content = fixture.write_random_file("model", 2 * MIB, 1);
    let object_id = ObjectId::hash_content(&content);
    let store = fixture.connect_as(Role::Host).await;
    let (tree_id, _) = fixture.upload_input(&store).await;

    let mut flipped = content.clone();
    flipped[MIB] ^= 1;
    for damaged in [
        &flipped,
        &content[..MIB],
        &[content.as_slice(), b"x"].concat(),
    ] {
        fixture
            .store
            .objects
            .lock()
            .insert(object_id, damaged.to_vec().into());
        assert!(matches!(
            store.get_object(object_id).await,
            Err(StoreError::Corrupt(_))
        ));
        assert_eq!(
            fixture.upload_input(&store).await.1.sent_bytes,
            content.len() as u64
        );
        fixture.assert_download_equals_input(&store, tree_id).await;
    }

    fixture
        .store
        .objects
        .lock()
        .insert(object_id, flipped.into());
    let result = download_tree(&store, tree_id, tempdir().unwrap().path()).await;
    assert!(matches!(result, Err(TreeError::Store(StoreError::Corrupt(id))) if id == object_id));
}

/// Reports its first read as corrupt.
struct UnreliableStore {
    store: MemoryStore,
    has_failed: AtomicBool,
}

impl ObjectSink for UnreliableStore {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        self.store.put_object(object_id, content).await
    }

    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        self.store.find_missing(object_ids).await
    }
}

impl ObjectStore for UnreliableStore {
    async fn get_object(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        if !self.has_failed.swap(true, Ordering::Relaxed) {
            return Err(StoreError::Corrupt(object_id));
        }
        self.store.get_object(object_id).await
    }
}

#[tokio::test]
async fn an_object_that_arrives_corrupt_is_fetched_again() {
    let fixture = Fixture::new();
    fixture.write_random_file("file", 10, 1);
    let store = UnreliableStore {
        store: fixture.store.clone(),
        has_failed: false.into(),
    };
    let (tree_id, _) = fixture.upload_input(&store).await;
    fixture.assert_download_equals_input(&store, tree_id).await;
}

#[tokio::test]
async fn a_download_never_writes_through_an_existing_entry() {
    let fixture = Fixture::new();
    fixture.write_random_file("directory/file", 10, 1);
    let (tree_id, _) = fixture.upload_input(&fixture.store).await;
    let (output, outside) = (tempdir().unwrap(), tempdir().unwrap());
    symlink(outside.path(), output.path().join("directory")).unwrap();
    let result = download_tree(&fixture.store, tree_id, output.path()).await;
    let message = result.unwrap_err().to_string();
    assert!(message.starts_with("cannot write "), "{message}");
    assert!(describe_directory(outside.path()).is_empty());
}

#[tokio::test]
async fn a_source_tree_confines_symlinks_and_inserts_through_them() {
    let fixture = Fixture::new();
    let mut source = SourceTree::default();
    source
        .insert_entry("/lib".as_ref(), SourceEntry::Symlink("/usr/lib".into()))
        .unwrap();
    source
        .insert_entry(
            "/lib/a".as_ref(),
            SourceEntry::File(SourceFile::from_memory("text")),
        )
        .unwrap();
    source
        .insert_entry(
            "/etc/b".as_ref(),
            SourceEntry::Symlink("../../../lib/a".into()),
        )
        .unwrap();
    let result = source.insert_entry("/lib/a/c".as_ref(), SourceEntry::Directory);
    assert!(matches!(result, Err(TreeError::NotADirectory { .. })));

    let tree_id = upload_tree(&fixture.store, source, |_| {}).await.unwrap();
    download_tree(&fixture.store, tree_id, &fixture.input)
        .await
        .unwrap();
    assert_eq!(fs::read(fixture.input.join("usr/lib/a")).unwrap(), b"text");
    assert_eq!(fs::read(fixture.input.join("etc/b")).unwrap(), b"text");
}

fn generate_file_size() -> impl Strategy<Value = usize> {
    prop_oneof![
        Just(0),
        1..5000usize,
        0..MIB,
        (1..5usize, 0..3usize).prop_map(|(count, offset)| count * MIB + offset - 1)
    ]
}

proptest! {
    #![proptest_config(create_proptest_config(24))]

    #[test]
    fn any_directory_survives_a_round_trip(
        files in prop::collection::btree_map(r"(d[-.é ]?/){0,3}f[a-c\n]", generate_file_size(), 0..10),
    ) {
        let fixture = Fixture::new();
        for (seed, (path, size)) in (0..).zip(files) {
            fixture.write_random_file(&path, size, seed % 3);
        }
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (tree_id, _) = fixture.upload_input(&fixture.store).await;
            fixture.assert_download_equals_input(&fixture.store, tree_id).await;
        });
    }
}
