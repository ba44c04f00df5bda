//! Counts the bytes of framing that the same calls take over Larch's frames and over HTTP/2, without TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use larch_net::Link;
use larch_trust::PublicKey;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio_util::io::InspectWriter;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;
trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}
type Server<S> = h2::server::Connection<S, Bytes>;
type Client = h2::client::SendRequest<Bytes>;
const WINDOW: u32 = 1 << 20;

fn counted(count: &Arc<AtomicUsize>) -> [impl Stream + use<>; 2] {
    <[_; 2]>::from(duplex(1 << 20)).map(|end| {
        let count = count.clone();
        InspectWriter::new(end, move |bytes| _ = count.fetch_add(bytes.len(), Relaxed))
    })
}

async fn frames(ends: [impl Stream; 2], calls: usize, ask: Bytes, answer: Bytes) -> Result<()> {
    let [near, mut far] = ends.map(|end| Link::over(end, PublicKey([0; 32])));
    tokio::spawn(async move {
        while let Some(call) = far.incoming.recv().await {
            call.reply.into_iter().for_each(|reply| reply.send(Ok(answer.clone())));
        }
    });
    for _ in 0..calls {
        near.caller.call(1, ask.clone()).await?;
    }
    Ok(())
}

async fn drain(mut body: h2::RecvStream, mut to: impl AsyncWrite + Unpin) -> Result<()> {
    while let Some(data) = body.data().await.transpose()? {
        to.write_all(&data).await?;
        body.flow_control().release_capacity(data.len())?;
    }
    Ok(())
}

async fn connect<S: Stream>([near, far]: [S; 2]) -> Result<(Client, Server<S>)> {
    let (mut client, mut server) = (h2::client::Builder::new(), h2::server::Builder::new());
    let ((client, connection), server) = tokio::try_join!(
        client.initial_window_size(WINDOW).initial_connection_window_size(WINDOW).handshake(near),
        server.initial_window_size(WINDOW).initial_connection_window_size(WINDOW).handshake(far)
    )?;
    tokio::spawn(connection);
    Ok((client, server))
}

fn post() -> Result<http::Request<()>> {
    Ok(http::Request::post("https://l/").body(())?)
}

async fn http2(ends: [impl Stream; 2], calls: usize, ask: Bytes, answer: Bytes) -> Result<()> {
    let (mut client, mut server) = connect(ends).await?;
    tokio::spawn(async move {
        while let Some(Ok((request, mut respond))) = server.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move {
                drain(request.into_body(), tokio::io::sink()).await?;
                Result::Ok(respond.send_response(http::Response::new(()), false)?.send_data(answer, true)?)
            });
        }
    });
    for _ in 0..calls {
        client = client.ready().await?;
        let (response, mut body) = client.send_request(post()?, false)?;
        body.send_data(ask.clone(), true)?;
        drain(response.await?.into_body(), tokio::io::sink()).await?;
    }
    Ok(())
}

/// An HTTP/2 server cannot ask, so its calls need a second connection inside one stream of the first.
async fn tunnel(ends: [impl Stream; 2]) -> Result<[DuplexStream; 2]> {
    let (mut client, mut server) = connect(ends).await?;
    let (response, client_sends) = client.send_request(post()?, false)?;
    let (request, mut respond) = server.accept().await.ok_or("no stream")??;
    let server_sends = respond.send_response(http::Response::new(()), false)?;
    tokio::spawn(async move { server.accept().await.map(drop) });
    let streams = [(request.into_body(), server_sends), (response.await?.into_body(), client_sends)];
    Ok(streams.map(|(body, mut sends)| {
        let (end, inner) = duplex(1 << 20);
        let (mut from, to) = split(inner);
        tokio::spawn(drain(body, to));
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let len @ 1.. = from.read(&mut buffer).await? {
                sends.send_data(Bytes::copy_from_slice(&buffer[..len]), false)?;
            }
            Result::Ok(())
        });
        end
    }))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    for (calls, asked, answered) in [(2, 200, 200), (1000, 40, 40), (1000, 36, 32_000)] {
        let (ask, answer) = (Bytes::from(vec![0; asked]), Bytes::from(vec![0; answered]));
        let counts: [Arc<AtomicUsize>; 3] = Default::default();
        frames(counted(&counts[0]), calls, ask.clone(), answer.clone()).await?;
        http2(counted(&counts[1]), calls, ask.clone(), answer.clone()).await?;
        http2(tunnel(counted(&counts[2])).await?, calls, ask, answer).await?;
        let [ours, forward, backward] = counts.map(|count| count.load(Relaxed) - calls * (asked + answered));
        println!(
            "{calls} calls of {asked} and {answered}: frames {ours}, HTTP/2 {forward}, backwards {backward}"
        );
    }
    Ok(())
}
