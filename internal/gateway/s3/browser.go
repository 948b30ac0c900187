package s3

import "net/http"

// Every origin is allowed. That grants nothing, because a request's authority is its signature and never a cookie.

// setBrowserHeaders lets scripts of other origins, such as a genome browser, read the response.
func (e *exchange) setBrowserHeaders() {
	// A presigned response always has the headers, because a browser may cache it and reuse it for a script.
	presigned := e.query.IsPresigned() || e.query.IsVersion2()
	if presigned || e.getHeader("Origin") != "" {
		e.setHeader("Access-Control-Allow-Origin", "*")
		e.setHeader("Access-Control-Expose-Headers", "Accept-Ranges, Content-Encoding, Content-Length, Content-Range, ETag, x-amz-request-id, *")
	}
	if presigned {
		// A stored HTML page runs in an origin of its own, not in the gateway's.
		e.setHeader("Content-Security-Policy", "sandbox allow-scripts allow-downloads allow-popups")
		e.setHeader("X-Content-Type-Options", "nosniff")
	}
}

// answerPreflight serves OPTIONS, which browsers never sign.
func (e *exchange) answerPreflight() error {
	if e.getHeader("Origin") == "" || e.getHeader("Access-Control-Request-Method") == "" {
		return newBadRequest("BadRequest", "OPTIONS requires the headers Origin and Access-Control-Request-Method")
	}
	e.setHeader("Access-Control-Allow-Origin", "*")
	e.setHeader("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, DELETE")
	if requested := e.getHeader("Access-Control-Request-Headers"); requested != "" {
		e.setHeader("Access-Control-Allow-Headers", requested)
	}
	e.setHeader("Access-Control-Max-Age", "86400")
	e.response.WriteHeader(http.StatusOK)
	return nil
}
