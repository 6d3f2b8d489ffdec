//! The socket's two ends, before a node that does only what a test says.

use bytes::Bytes;
use tokio::sync::mpsc;

use super::*;

fn connect(path: &Path) -> (FilePort, mpsc::Receiver<Event>, tokio::task::JoinHandle<()>) {
    let ((near, mut far), (events, node)) = (UnixStream::pair().unwrap(), mpsc::channel(1));
    let (mut imports, remote) = (Imports::open(path), Remote(events));
    let server = tokio::spawn(async move { while answer(&mut far, &mut imports, &remote).await.is_ok() {} });
    (FilePort(near), node, server)
}

/// Imports a file of three bundles at a node that has just started, and has room for two. Returns those that it took.
async fn import(path: &Path) -> Vec<u32> {
    let ((mut port, mut node, _server), mut taken) = (connect(path), Vec::new());
    let command = async move {
        port.ask(&Request::Here(Input::Import(Bytes::from_static(b"a file")))).await.unwrap();
        port.ask(&Request::EndImport).await.unwrap();
    };
    let node = async {
        while let Some(Event::File(request, reply)) = node.recv().await {
            taken = match request {
                Request::Here(Input::Import(_)) => vec![0, 1, 2],
                Request::Here(Input::ImportRest(_, places)) => places,
                _ => return reply.send(Output::Ended).unwrap(),
            };
            let left = taken.split_off(taken.len().min(2));
            reply.send(Output::Imported { kept: taken.len() as u64, left, is_failing: false }).unwrap();
        }
    };
    tokio::join!(command, node);
    taken
}

#[tokio::test]
async fn an_import_takes_up_where_the_last_found_no_room_until_one_finds_nothing_left() {
    let folder = tempfile::tempdir().unwrap();
    for taken in [&[0, 1][..], &[2], &[], &[0, 1]] {
        assert_eq!(import(folder.path()).await, taken);
    }
}

#[tokio::test]
async fn a_slow_answer_keeps_the_command_waiting_and_a_command_that_has_gone_frees_the_socket() {
    let folder = tempfile::tempdir().unwrap();
    let (FilePort(mut stream), _silent_node, server) = connect(folder.path());
    send(&mut stream, &Request::Nodes).await.unwrap();
    assert_eq!(receive::<Output>(&mut stream).await.unwrap(), Output::Working);
    drop(stream);
    tokio::time::timeout(PATIENCE, server).await.unwrap().unwrap();
}
