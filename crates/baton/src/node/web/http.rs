//! Just enough HTTP: one `GET`, `HEAD` or `OPTIONS` on each connection, within fixed bounds.

use std::{
    borrow::Cow, cell::Cell, convert::Infallible, io, net::SocketAddr, rc::Rc, time::Duration,
};

use baton_host::{Either, Gate, Host, Signal, race};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
};

const CONNECTIONS_MAX: u64 = 32;
const CONNECTION_TIME: Duration = Duration::from_secs(10);
/// A connection that has sent no request for this long gives way to one that waits for its place.
const IDLE_AFTER: Duration = Duration::from_millis(200);
const REQUEST_MAX: usize = 16 * 1024;
const HEADERS_MAX: usize = 64;
/// Load balancers check with all of these, so each gets the status of a `GET`.
const METHODS: [&str; 3] = ["GET", "HEAD", "OPTIONS"];
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

struct Request {
    method: String,
    path: String,
}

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
    let (is_crowded, crowded) = (Rc::new(Cell::new(false)), Signal::default());
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            host.sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        is_crowded.set(true);
        crowded.notify();
        let permit = gate.enter(1).await;
        is_crowded.set(false);
        let (clock, answer) = (host.clone(), answer.clone());
        let (is_crowded, crowded) = (is_crowded.clone(), crowded.clone());
        host.spawn(async move {
            let ousted = async {
                clock.sleep(IDLE_AFTER).await;
                crowded.until(|| is_crowded.get()).await;
            };
            // A client that is slow or has gone is its own problem.
            let _ = clock.timeout(CONNECTION_TIME, converse(socket, &*answer, ousted)).await;
            drop(permit);
        });
    }
}

async fn converse(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    answer: &impl AsyncFn(&str) -> Response,
    ousted: impl Future<Output = ()>,
) -> io::Result<()> {
    let request = match race(read_request(&mut socket), ousted).await {
        Either::Left(request) => request?,
        Either::Right(()) => return Err(io::ErrorKind::TimedOut.into()),
    };
    let Response { status, content_type, body } = match &request {
        Some(Request { method, path }) if METHODS.contains(&method.as_str()) => answer(path).await,
        Some(_) => {
            Response::refusal("405 Method Not Allowed", "nothing can be changed here; use GET")
        }
        None => Response::refusal("400 Bad Request", "that is no HTTP request, or too long a one"),
    };
    let (len, methods) = (body.len(), METHODS.join(", "));
    let body = if request.is_some_and(|it| it.method == "HEAD") { "" } else { &body };
    let response = format!(
        "HTTP/1.1 {status}\r\n\
         Content-Type: {content_type}; charset=utf-8\r\n\
         Content-Length: {len}\r\n\
         Allow: {methods}\r\n\
         Content-Security-Policy: default-src 'self'\r\n\
         Cache-Control: no-store\r\n\
         Connection: close\r\n\r\n{body}"
    );
    socket.write_all(response.as_bytes()).await
}

/// `None` for anything but a request of reasonable size.
async fn read_request(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Request>> {
    let mut bytes = Vec::with_capacity(REQUEST_MAX);
    while bytes.len() < REQUEST_MAX && socket.read_buf(&mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes) {
            Ok(httparse::Status::Partial) => {}
            Ok(_) => {
                let path = request.path.and_then(|path| path.split('?').next());
                let parts = request.method.zip(path);
                return Ok(parts
                    .map(|(method, path)| Request { method: method.into(), path: path.into() }));
            }
            Err(_) => break,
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
            let request = read_request(&mut bytes).now_or_never().unwrap().unwrap();
            assert!(request.is_none_or(|it| it.path.len() < REQUEST_MAX));
        });
    }

    #[test]
    fn each_method_that_monitors_use_gets_the_status_of_a_get() {
        let ask = |method: &str| {
            let (request, mut reply) = (format!("{method} /health HTTP/1.0\r\n\r\n"), Vec::new());
            let socket = tokio::io::join(request.as_bytes(), &mut reply);
            let answer = async |_: &str| Response::unavailable("sick");
            converse(socket, &answer, std::future::pending()).now_or_never().unwrap().unwrap();
            String::from_utf8(reply).unwrap()
        };
        assert!(ask("GET").starts_with("HTTP/1.1 503 "));
        assert_eq!(ask("HEAD") + "sick\n", ask("GET"));
        assert_eq!(ask("OPTIONS"), ask("GET"));
        assert!(ask("POST").starts_with("HTTP/1.1 405 "));
        assert!(ask("\0").starts_with("HTTP/1.1 400 "));
    }
}
