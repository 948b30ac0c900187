package api

// IfVersionHeader makes a DeleteObject conditional on the Version of ObjectStatus. It fails with PreconditionFailed otherwise.
const IfVersionHeader = "X-Amz-Mobula-If-Version"
