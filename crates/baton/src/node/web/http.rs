//! Just enough HTTP: one `GET` on each connection, within fixed bounds.

use std::{borrow::Cow, convert::Infallible, io, net::SocketAddr, rc::Rc, time::Duration};

use baton_host::{Gate, Host};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

const CONNECTIONS_MAX: u64 = 32;
const CONNECTION_TIME: Duration = Duration::from_secs(10);
const REQUEST_MAX: usize = 16 * 1024;
const HEADERS_MAX: usize = 64;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub struct Response {
    status: &'static str,
    content_type: &'static str,
    body: Cow<'static, str>,
}

impl Response {
    pub fn ok(content_type: &'static str, body: impl Into<Cow<'static, str>>) -> Self {
        Self { status: "200 OK", content_type, body: body.into() }
    }

    pub fn unavailable(why: &str) -> Self {
        Self::refusal("503 Service Unavailable", why)
    }

    pub fn not_found() -> Self {
        Self::refusal("404 Not Found", "try /, /health, /metrics or /metrics/cluster")
    }

    fn refusal(status: &'static str, why: &str) -> Self {
        Self { status, content_type: "text/plain", body: format!("{why}\n").into() }
    }
}

/// Returns only if it cannot listen.
pub async fn serve(
    host: &Host,
    address: SocketAddr,
    answer: impl AsyncFn(&str) -> Response + 'static,
) -> io::Result<Infallible> {
    let listener = TcpListener::bind(address).await?;
    let (gate, answer) = (Gate::new(CONNECTIONS_MAX), Rc::new(answer));
    loop {
        let permit = gate.enter(1).await;
        let Ok((socket, _)) = listener.accept().await else {
            host.sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let (clock, answer) = (host.clone(), answer.clone());
        host.spawn(async move {
            // A client that is slow or has gone is its own problem.
            let _ = clock.timeout(CONNECTION_TIME, converse(socket, &*answer)).await;
            drop(permit);
        });
    }
}

async fn converse(
    mut socket: TcpStream,
    answer: &impl AsyncFn(&str) -> Response,
) -> io::Result<()> {
    let Response { status, content_type, body } = match read_path(&mut socket).await? {
        Some(path) => answer(&path).await,
        None => Response::refusal("400 Bad Request", "only GET is served here"),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\n\
         Content-Type: {content_type}; charset=utf-8\r\n\
         Content-Length: {}\r\n\
         Content-Security-Policy: default-src 'self'\r\n\
         Cache-Control: no-store\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(response.as_bytes()).await
}

/// `None` for anything but a `GET` of reasonable size.
async fn read_path(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<String>> {
    let mut bytes = Vec::with_capacity(REQUEST_MAX);
    while bytes.len() < REQUEST_MAX && socket.read_buf(&mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes) {
            Ok(httparse::Status::Partial) => {}
            Ok(_) if request.method == Some("GET") => {
                return Ok(request.path.and_then(|path| path.split('?').next()).map(String::from));
            }
            _ => break,
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn fuzz_web_requests() {
        let example = b"GET /metrics?a=b HTTP/1.1\r\nHost: node\r\n\r\n".to_vec();
        baton_fuzz::fuzz(&[example], 20_000, |mut bytes| {
            let path = read_path(&mut bytes).now_or_never().unwrap().unwrap();
            assert!(path.is_none_or(|path| path.len() < REQUEST_MAX));
        });
    }
}
