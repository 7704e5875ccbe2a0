"""What davit's scripts share."""
import http.client


def raw(app, method, path, body=None):
    """A call of the local API whose body and answer are bytes."""
    link = http.client.HTTPConnection("127.0.0.1", app.port, timeout=120)
    try:
        link.request(method, "/v1/" + path, body, {"Authorization": app.token})
        answer = link.getresponse()
        return answer.status, answer.read()
    finally:
        link.close()
