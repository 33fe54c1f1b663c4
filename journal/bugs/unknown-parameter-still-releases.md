# A release with `?dry_run=true` deleted the data

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `POST /v1/releases?dry_run=true` answered 200, and both landers deleted their copies.
Fourteen more calls took any query.

**Cause.** Only a handler with a `Query` argument looked at the query.

**Fix.** One layer over all routes, `daemon/src/api/surplus.rs`, refuses a query for any call that has no
parameters in the OpenAPI document. It also refuses a body, other than `{}` or `null`, for a call that takes
none: `POST /v1/takeovers` with `{"dry_run": true}` had the same flaw.

**Options that lost, and where else I looked.** An empty `Query` in each handler can be forgotten in the next
one. The console sends `stale=true` with every view, so `GET /v1/contacts` now takes it, as `timeline` does. All
query and body types already refuse unknown fields.

**Test.** `callers::no_call_ignores_a_parameter`, over every path of the document.

**Cost.** A program that sent a stray parameter now gets status 400.
