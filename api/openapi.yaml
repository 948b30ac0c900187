openapi: 3.0.3
info:
  title: Mobula JSON API
  version: "1"
  description: >-
    Jobs, object status and administration. Objects themselves use the S3 API of the same gateways.
    s3:// URLs in bodies are never percent-encoded. A request body with an unknown field is rejected.
servers:
  - url: /_mobula/v1
security:
  - SignatureV4: []

paths:
  /stat:
    get:
      summary: Describe the current version of an object
      parameters:
        - {name: bucket, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: skip_copies, in: query, schema: {type: boolean}, description: Contact no storage node and list no copy.}
      responses:
        "200":
          description: The object.
          content: {application/json: {schema: {$ref: "#/components/schemas/ObjectStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /stat/confirmed:
    post:
      summary: Find the objects of which a node confirms a copy
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConfirmationRequest"}}}
      responses:
        "200":
          description: The objects. A key that is absent, or that the caller may not read, is left out too.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConfirmedObjects"}}}
        default: {$ref: "#/components/responses/Error"}
  /keys:
    post:
      summary: Create another access key
      parameters:
        - {name: user, in: query, schema: {type: string}, description: By default the caller. Only an administrator may name another user.}
        - {name: read_only, in: query, schema: {type: boolean}, description: The key can sign only GET and HEAD requests.}
      responses:
        "200":
          description: The key. No later call returns the secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/UserCredentials"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List a user's access keys
      parameters:
        - {name: user, in: query, schema: {type: string}, description: By default the caller. Only an administrator may name another user.}
      responses:
        "200":
          description: The keys, without secrets.
          content: {application/json: {schema: {$ref: "#/components/schemas/AccessKeyList"}}}
        default: {$ref: "#/components/responses/Error"}
  /keys/{id}:
    delete:
      summary: Revoke one of the caller's keys, or any key for an administrator
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /groups:
    get:
      summary: List groups and their members
      responses:
        "200":
          description: The groups by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupList"}}}
        default: {$ref: "#/components/responses/Error"}
  /grants:
    put:
      summary: Add a grant or replace its permission, as the bucket's owner or an administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
      responses:
        "200":
          description: The grant.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List the grants that the caller manages or holds
      parameters:
        - {name: bucket, in: query, schema: {type: string}}
      responses:
        "200":
          description: The grants by bucket and prefix.
          content: {application/json: {schema: {$ref: "#/components/schemas/GrantList"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a grant, as the bucket's owner or an administrator
      parameters:
        - {name: bucket, in: query, required: true, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: user, in: query, schema: {type: string}}
        - {name: group, in: query, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /images:
    get:
      summary: List the image versions that the caller may run
      responses:
        "200":
          description: The versions by owner and name.
          content: {application/json: {schema: {$ref: "#/components/schemas/ImageList"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Move one of the caller's names to a version, or answer 404 if its content has to be stored first
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImageName"}}}
      responses:
        "200":
          description: The version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Image"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a name with its versions and shares, or one version
      parameters:
        - {name: image, in: query, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /images/version:
    get:
      summary: Show the version that a reference selects
      parameters:
        - {name: image, in: query, description: "[OWNER/]NAME[@sha256:DIGEST], or empty for the default image.", schema: {type: string}}
      responses:
        "200":
          description: The version.
          content: {application/json: {schema: {$ref: "#/components/schemas/ImageVersion"}}}
        default: {$ref: "#/components/responses/Error"}
  /images/content:
    put:
      summary: Verify and store a version of one of the caller's names, in the stored form of docs/images.md
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: digest, in: query, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: Read the stored form of a version
      parameters:
        - {name: image, in: query, description: "[OWNER/]NAME[@sha256:DIGEST], or empty for the default image.", schema: {type: string}}
      responses:
        "200":
          description: The bytes. A body that is shorter than its Content-Length is an error.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /images/shares:
    put:
      summary: Share a name, as its owner or an administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImageShare"}}}
      responses:
        "200":
          description: The share.
          content: {application/json: {schema: {$ref: "#/components/schemas/ImageShare"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: End a share
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: user, in: query, schema: {type: string}}
        - {name: group, in: query, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/settings:
    get:
      summary: List the cluster's settings (administrators only)
      responses:
        "200":
          description: Every setting.
          content: {application/json: {schema: {$ref: "#/components/schemas/SettingList"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/settings/{name}:
    put:
      summary: Change a setting (administrators only)
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SettingValue"}}}
      responses:
        "200":
          description: The setting.
          content: {application/json: {schema: {$ref: "#/components/schemas/Setting"}}}
        default: {$ref: "#/components/responses/Error"}
  /usage:
    get:
      summary: Show a user's usage and quota
      parameters:
        - {name: user, in: query, schema: {type: string}, description: By default the caller. Only an administrator may name another user.}
      responses:
        "200":
          description: The usage.
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/users/{user}:
    delete:
      summary: Delete a user with their keys and grants (administrators only)
      parameters:
        - {name: user, in: path, required: true, schema: {type: string}}
        - {name: transfer_to, in: query, schema: {type: string}, description: The new owner of the user's buckets and images. Required if there are any.}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/groups/{group}:
    put:
      summary: Create a group unless it exists (administrators only)
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a group and its grants (administrators only)
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/groups/{group}/members/{user}:
    put:
      summary: Add a user to a group (administrators only)
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
        - {name: user, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a user from a group (administrators only)
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
        - {name: user, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/quotas:
    get:
      summary: List every user's usage and quota (administrators only)
      responses:
        "200":
          description: The usages by user.
          content: {application/json: {schema: {$ref: "#/components/schemas/UsageList"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/quotas/{user}:
    put:
      summary: Change a user's quota (administrators only)
      parameters:
        - {name: user, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
      responses:
        "200":
          description: The resulting quota.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quota"}}}
        default: {$ref: "#/components/responses/Error"}
  /user-bucket:
    put:
      summary: Name the user's own bucket, and create it if necessary
      responses:
        "200":
          description: The bucket.
          content: {application/json: {schema: {$ref: "#/components/schemas/UserBucket"}}}
        default: {$ref: "#/components/responses/Error"}
  /dry-run:
    post:
      summary: Describe the inputs that a job would have
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobSpec"}}}
      responses:
        "200":
          description: The inputs.
          content: {application/json: {schema: {$ref: "#/components/schemas/DryRun"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs:
    post:
      summary: Pin the inputs and start a job
      requestBody:
        required: true
        description: At most 256 MiB. A form has these two parts in this order, and is faster for a large table.
        content:
          application/json: {schema: {$ref: "#/components/schemas/SubmitRequest"}}
          multipart/form-data:
            schema:
              type: object
              required: [request, tasks]
              properties:
                request: {$ref: "#/components/schemas/SubmitRequest"}
                tasks: {type: string, description: "The text of spec.tasks, which request then lacks."}
      responses:
        "200": {$ref: "#/components/responses/NewJob"}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List the jobs that the user may see
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [queued, running, succeeded, failed, cancelled]}}
        - {name: name, in: query, schema: {type: string}, description: Select the jobs with exactly this name.}
        - {name: newest_first, in: query, schema: {type: boolean}, description: "Reverse the order, which is that of submission."}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000}, description: "The size of a page. Without it, a listing of more than 10,000 jobs is refused."}
        - {name: cursor, in: query, schema: {type: string}, description: The next_cursor of the previous page.}
      responses:
        "200":
          description: The jobs.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    get:
      summary: Report a job's status
      parameters:
        - name: wait_ms
          in: query
          schema: {type: integer, minimum: 0, maximum: 60000}
          description: Reply as soon as the job has ended, or after this time.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove an ended job's record, results and pins
      responses:
        "204": {description: The job is removed. Its final outputs remain.}
        default: {$ref: "#/components/responses/Error"}
  /shells:
    post:
      summary: Start a shell in a task sandbox beside an object
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShellSpec"}}}
      responses:
        "200":
          description: The shell has started. Any gateway serves it.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShellReference"}}}
        default: {$ref: "#/components/responses/Error"}
  /shells/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      summary: End a shell
      responses:
        "204": {description: The shell's processes are being killed.}
        default: {$ref: "#/components/responses/Error"}
  /shells/{id}/output:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: Wait up to 5 s for a shell's output; a shell without a request for 30 s ends
      parameters:
        - {name: offset, in: query, schema: {type: integer, minimum: 0}, description: The offset of the previous reply.}
      responses:
        "200":
          description: The output that follows offset.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShellOutput"}}}
        default: {$ref: "#/components/responses/Error"}
  /shells/{id}/input:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      summary: Write to a shell's stdin, or resize its terminal
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShellInput"}}}
      responses:
        "200":
          description: The count of bytes accepted so far. The client sends the remainder again.
          content: {application/json: {schema: {$ref: "#/components/schemas/ShellOffset"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    post:
      summary: Cancel a job
      responses:
        "204": {description: "The cancellation is durable, or the job had ended."}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/retry:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    post:
      summary: Start a job over the pinned inputs of an ended one, reusing its intact outputs
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetryRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/NewJob"}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/results:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    get:
      summary: Stream the inputs' results in input order, and then the reduce tasks'
      parameters:
        - {name: failed, in: query, schema: {type: boolean}, description: Send only the failures.}
        - {name: skip, in: query, schema: {type: integer, minimum: 0}, description: "Leave out this many leading results. Refused with 409 if the job is running, or if a request without allow_shift listed its results while it ran."}
        - {name: allow_shift, in: query, schema: {type: boolean}, description: The client detects or tolerates that a running job adds results before those that it has read.}
      responses:
        "200":
          description: One value on each line. The stream is truncated unless its last line has end or error.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/ResultLine"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/logs:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    get:
      summary: Read the recent stderr of a job's running tasks
      parameters:
        - {name: input, in: query, schema: {type: string}, description: Select the task of this input.}
        - {name: include_silent, in: query, schema: {type: boolean}, description: Also list the tasks that have not written to stderr.}
      responses:
        "200":
          description: The tasks that have written to stderr. A node that does not answer is left out.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobLogs"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/logs/{log_id}:
    parameters: [{$ref: "#/components/parameters/JobID"}, {name: log_id, in: path, required: true, schema: {type: string}}]
    get:
      summary: Read the log that a failed task's result names
      responses:
        "200":
          description: The stderr of all the task's phases, and the stdout of the one that has failed.
          content: {application/json: {schema: {$ref: "#/components/schemas/FailureLog"}}}
        default: {$ref: "#/components/responses/Error"}
  /jobs/{id}/outputs:
    parameters: [{$ref: "#/components/parameters/JobID"}]
    get:
      summary: Stream an ended job's final outputs, concatenated in order
      parameters:
        - {name: offset, in: query, schema: {type: integer, minimum: 0}, description: Start at this byte of the joined outputs.}
        - {name: prefix_checksum, in: query, schema: {type: string}, description: "The checksum of the bytes before offset, as the client has received them. If they have another, the reply is 400 BadDigest."}
        - {name: follow, in: query, schema: {type: boolean}, description: "The job may be running. Without a reduce phase, each output is sent once all earlier tasks have ended. The reply ends after the job."}
        - {name: join, in: query, schema: {type: string, enum: [text, bytes]}, description: "How several outputs are joined. The default is the job's join."}
      responses:
        "200":
          description: >-
            The bytes, and then one HTTP trailer: Mobula-Checksum, the checksum of this reply's body, or
            Mobula-Error, an Error as JSON. A stream with neither is truncated.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/fsck:
    get:
      summary: Check every record against its copies (administrators only)
      parameters:
        - {name: verify, in: query, description: Read every byte., schema: {type: boolean}}
      responses:
        "200":
          description: One FsckLine on each line. A stream whose last line has neither summary nor error is truncated.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/FsckLine"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/gc:
    post:
      summary: Collect garbage and compact now (administrators only)
      parameters:
        - {name: delete_kept, in: query, schema: {type: boolean}, description: Also delete the copies that kept_count counts. Refused while a pending salvage has begun and has not been declared finished.}
        - {name: accept_data_loss, in: query, schema: {type: boolean}, description: "With delete_kept, give up a salvage that has not finished."}
      responses:
        "200":
          description: The collection has ended.
          content: {application/json: {schema: {$ref: "#/components/schemas/CollectionReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/counters:
    get:
      summary: Report the nodes' cumulative CPU time, calls, syncs and packets (administrators only)
      responses:
        "200":
          description: The sums by role over the nodes that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/Counters"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/traffic:
    get:
      summary: Report the last ten minutes of S3 traffic (administrators only)
      responses:
        "200":
          description: The sum over the gateways that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/Traffic"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/nodes/{name}/drain:
    post:
      summary: Move a node's copies and replicas to other nodes (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/nodes/{name}/undrain:
    post:
      summary: Return a draining node to service (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/nodes/{name}/remove:
    post:
      summary: Remove a node permanently (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/restore:
    post:
      summary: Continue the Raft groups that have lost metadata, and delete nothing (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/sites/{name}/remove:
    post:
      summary: Resume writes in the other data site alone (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/sites/{name}/add:
    post:
      summary: Restore a removed site (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/buckets/{name}/settings:
    put:
      summary: Set the copies that a bucket's objects have in each site (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BucketSettings"}}}
      responses:
        "200":
          description: The settings. Existing objects follow in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/BucketSettings"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/status:
    get:
      summary: Report the health of the sites, nodes and Raft groups, also without a majority (administrators only)
      responses:
        "200":
          description: This gateway's view.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/users:
    post:
      summary: Create a user with one access key (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
      responses:
        "200":
          description: The key. No later call returns the secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/UserCredentials"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List users (administrators only)
      responses:
        "200":
          description: The users by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/UserList"}}}
        default: {$ref: "#/components/responses/Error"}

  /admin/backups:
    post:
      summary: Take a snapshot of every Raft group as of one instant (administrators only)
      description: A node releases its snapshot a minute after the last read. The cluster retains the bytes that the snapshots list.
      parameters:
        - {name: max_retained_bytes, in: query, schema: {type: integer}, description: By default the retention ends once a quarter of the present free space is left.}
      responses:
        "200": {description: The snapshots., content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/salvage/finish:
    post:
      summary: Declare that every storage node's copies have been salvaged (administrators only)
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/keys/suspended:
    get:
      summary: List the access keys that a recovery has suspended (administrators only)
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/AccessKeyList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/keys/resume:
    post:
      summary: End the suspension of access keys (administrators only)
      description: If the recovery may have undone revocations, `all` and `user` get 409.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeySelection"}}}
      responses:
        "200": {description: The request., content: {application/json: {schema: {$ref: "#/components/schemas/KeySelection"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/backups/{id}:
    delete:
      summary: Delete the bytes that only this backup lists (administrators only)
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/backups/{id}/finish:
    post:
      summary: Declare that a backup's files are written, which releases the earlier backups (administrators only)
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /admin/backups/{id}/groups/{group}/chunks:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      - {name: group, in: path, required: true, schema: {type: integer}}
    get:
      summary: Read a part of a group's snapshot (administrators only)
      parameters:
        - {name: node, in: query, required: true, schema: {type: string}}
        - {name: start, in: query, schema: {type: string}, description: The field next of the previous chunk.}
      responses:
        "200": {description: The chunk., content: {application/json: {schema: {$ref: "#/components/schemas/BackupChunk"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Send the next part of a group's backup to the node that a restore's plan names (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreChunk"}}}
      responses:
        "200": {description: The group and the node., content: {application/json: {schema: {$ref: "#/components/schemas/BackupGroup"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/restore/backup:
    post:
      summary: Continue the groups that have lost metadata from a backup (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreRequest"}}}
      responses:
        "200": {description: The plan., content: {application/json: {schema: {$ref: "#/components/schemas/RestorePlan"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/nodes/{name}/cordon:
    post:
      summary: Start no new task on a node (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/nodes/{name}/uncordon:
    post:
      summary: Start tasks on a cordoned node again (administrators only)
      parameters: [{$ref: "#/components/parameters/TargetName"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangePlan"}
        default: {$ref: "#/components/responses/Error"}
  /admin/upgrade:
    get:
      summary: Show the active version and the nodes that lack the newest one (administrators only)
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/UpgradeStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/upgrade/finalize:
    post:
      summary: Activate the newest version; Conflict while a node lacks it (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FinalizeRequest"}}}
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/UpgradeStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/ok-to-stop:
    post:
      summary: Check whether nodes can stop while every object stays readable and writes continue (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NodeSelection"}}}
      responses:
        "200": {description: The check., content: {application/json: {schema: {$ref: "#/components/schemas/StopCheck"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/maintenance:
    post:
      summary: Start, extend or end the maintenance of nodes; Conflict if they cannot stop (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceRequest"}}}
      responses:
        "200": {description: The check., content: {application/json: {schema: {$ref: "#/components/schemas/StopCheck"}}}}
        default: {$ref: "#/components/responses/Error"}
  /usage/buckets:
    get:
      summary: List what the caller's buckets hold, or all buckets for an administrator
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/BucketUsageList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/cpu:
    get:
      summary: Sum the CPU time of each user's jobs (administrators only)
      parameters:
        - {name: since_ms, in: query, schema: {type: integer}, description: A Unix time in milliseconds.}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/CPUUsageList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/audit:
    get:
      summary: Search the gateways' audit logs (administrators only)
      parameters:
        - {name: bucket, in: query, schema: {type: string}, description: Without it the records that concern no single object.}
        - {name: key, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: boolean}, description: Includes the keys that start with key.}
        - {name: limit, in: query, schema: {type: integer, default: 1000, maximum: 10000}}
        - {name: since_ms, in: query, schema: {type: integer}, description: A Unix time in milliseconds.}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/AuditReport"}}}}
        default: {$ref: "#/components/responses/Error"}
  /admin/salvage:
    post:
      summary: Make objects of one page of a node's copies that a restore has left without a record (administrators only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SalvageRequest"}}}
      responses:
        "200": {description: The page's counts., content: {application/json: {schema: {$ref: "#/components/schemas/SalvageReport"}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    SignatureV4:
      type: apiKey
      in: header
      name: Authorization
      description: AWS Signature Version 4 for the service "s3" and any region, which must cover the header x-amz-mobula-addressing with the value "path".
  parameters:
    TargetName: {name: name, in: path, required: true, schema: {type: string}}
    JobID: {name: id, in: path, required: true, schema: {type: string}}
  responses:
    Error:
      description: "4xx: the request was not applied. 5xx: its outcome is unknown, and 503 is transient."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    ChangePlan:
      description: The plan. With apply, a plan that has a problem is refused with 409.
      content: {application/json: {schema: {$ref: "#/components/schemas/ChangePlan"}}}
    NewJob:
      description: The job has started.
      content: {application/json: {schema: {$ref: "#/components/schemas/JobReference"}}}
  schemas:
    Counters:
      type: object
      properties:
        node_count: {type: integer}
        counts: {type: object, description: The names may change between versions., additionalProperties: {type: integer}}
    Traffic:
      type: object
      properties:
        interval_seconds: {type: integer}
        gateway_count: {type: integer}
        intervals: {type: array, description: Consecutive and oldest first., items: {$ref: "#/components/schemas/TrafficInterval"}}
    TrafficInterval:
      type: object
      properties:
        reads: {$ref: "#/components/schemas/RequestSummary"}
        writes: {$ref: "#/components/schemas/RequestSummary"}
        error_count: {type: integer}
        incomplete: {type: boolean, description: A gateway does not answer or has started since.}
    RequestSummary:
      type: object
      properties:
        count: {type: integer}
        p50_ms: {type: number}
        p99_ms: {type: number}
    Error:
      type: object
      properties:
        status: {type: integer}
        code: {type: string}
        message: {type: string}
    ObjectStatus:
      type: object
      properties:
        size: {type: integer}
        etag: {type: string}
        checksum: {type: string, pattern: "^crc64nvme:[0-9a-f]{16}$"}
        version: {type: string}
        modified_at: {type: string, format: date-time}
        copies: {type: array, items: {$ref: "#/components/schemas/Copy"}, description: Only copies that their nodes confirm.}
        inline: {type: boolean, description: "The bytes lie in the object's record, and copies lists metadata nodes."}
        provenance: {$ref: "#/components/schemas/Provenance"}
    ConfirmationRequest:
      type: object
      properties:
        bucket: {type: string}
        keys: {type: array, maxItems: 1000, items: {type: string}}
    ConfirmedObjects:
      type: object
      properties:
        objects: {type: array, items: {$ref: "#/components/schemas/ConfirmedObject"}}
    ConfirmedObject:
      type: object
      properties:
        index: {type: integer, description: The index of the key in the request.}
        size: {type: integer}
        etag: {type: string}
    Copy:
      type: object
      properties:
        site: {type: string}
        node: {type: string}
    Provenance:
      type: object
      description: The task that wrote an object.
      properties:
        image: {type: string}
        job_id: {type: string}
        phase: {type: integer}
        input: {type: string}
        input_version: {type: string}
        commands: {type: array, items: {type: string}, description: "Each phase's command, up to 1 KiB in all. This and the fields below are for the submitter and administrators."}
        init: {type: string}
        env: {type: array, items: {type: string}}
        assets: {type: array, items: {$ref: "#/components/schemas/AssetVersion"}}
        sidecars: {type: array, items: {type: string}}
        limits: {$ref: "#/components/schemas/Limits"}
        split_bytes: {type: integer}
        record_lines: {type: integer}
        split_format: {type: string}
        no_header: {type: boolean}
        header_lines: {type: integer}
    AssetVersion:
      type: object
      properties:
        url: {type: string}
        digest: {type: string, description: "Covers the bytes, and in a directory the relative paths."}
        version: {type: string, description: Absent for a directory.}
    AccessKey:
      type: object
      properties:
        access_key: {type: string}
        user: {type: string}
        created_at: {type: string, format: date-time}
        suspended: {type: boolean, description: Set from a recovery until an administrator resumes the key.}
        read_only: {type: boolean}
    KeySelection:
      type: object
      description: Has exactly one property.
      properties:
        access_key: {type: string}
        user: {type: string}
        all: {type: boolean}
    AccessKeyList:
      type: object
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/AccessKey"}}
    Group:
      type: object
      properties:
        name: {type: string}
        members: {type: array, items: {type: string}}
    GroupList:
      type: object
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
    Grant:
      type: object
      description: Names exactly one of user and group.
      required: [bucket, permission]
      properties:
        bucket: {type: string}
        prefix: {type: string, description: Empty or ending in a slash.}
        user: {type: string}
        group: {type: string}
        permission: {type: string, enum: [read, write], description: Write includes read.}
    GrantList:
      type: object
      properties:
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
    Image:
      type: object
      properties:
        reference: {type: string, description: "NAME@DIGEST or OWNER/NAME@DIGEST, as the caller writes it."}
        name: {type: string}
        owner: {type: string}
        digest: {type: string}
        is_current: {type: boolean, description: The name alone selects this version.}
        is_default: {type: boolean}
        size: {type: integer, description: The stored bytes.}
        added_at: {type: string, format: date-time}
        users: {type: array, items: {type: string}, description: Only for the owner and administrators.}
        groups: {type: array, items: {type: string}}
    ImageList:
      type: object
      properties:
        images: {type: array, items: {$ref: "#/components/schemas/Image"}}
    ImageVersion:
      type: object
      properties:
        reference: {type: string, description: "As in Image, or host."}
        digest: {type: string}
    ImageName:
      type: object
      required: [name, digest]
      properties:
        name: {type: string}
        digest: {type: string}
    ImageShare:
      type: object
      description: Names exactly one of user and group.
      required: [name]
      properties:
        name: {type: string}
        user: {type: string}
        group: {type: string}
    Setting:
      type: object
      properties:
        name: {type: string}
        value: {type: string, description: Empty while the setting is unset.}
        default: {type: string}
        description: {type: string}
    SettingValue:
      type: object
      properties:
        value: {type: string, description: An empty one unsets the setting.}
    SettingList:
      type: object
      properties:
        settings: {type: array, items: {$ref: "#/components/schemas/Setting"}}
    Quota:
      type: object
      description: An omitted limit is unlimited in a reply and unchanged in a request, where -1 removes it.
      properties:
        storage_bytes: {type: integer}
        task_count: {type: integer}
    Usage:
      type: object
      properties:
        user: {type: string}
        quota: {$ref: "#/components/schemas/Quota"}
        total_bytes: {type: integer, description: Counts against the quota.}
        object_bytes: {type: integer}
        retained_bytes: {type: integer, description: Versions that are no longer current.}
        part_bytes: {type: integer, description: Parts of open uploads.}
        object_count: {type: integer}
        intermediate_bytes: {type: integer, description: Hidden outputs of the user's jobs. Those of ended jobs stay only while the quota has room for them.}
    UsageList:
      type: object
      properties:
        usages: {type: array, items: {$ref: "#/components/schemas/Usage"}}
    UserBucket:
      type: object
      properties:
        name: {type: string}
    SubmitRequest:
      type: object
      required: [token, spec]
      properties:
        token: {type: string, description: Requests of one user with the same token start one job.}
        spec: {$ref: "#/components/schemas/JobSpec"}
    RetryRequest:
      type: object
      required: [token]
      properties:
        token: {type: string}
        limits: {$ref: "#/components/schemas/Limits"}
        allow_partial: {type: boolean, description: Run the reduce phases even if inputs fail again. False keeps the job's setting.}
        allow_damaged_inputs: {type: boolean, description: Turn the check of compressed inputs off. False keeps the job's setting.}
        max_tasks: {type: integer, description: Zero keeps the job's setting.}
        max_memory_bytes: {type: integer, description: Zero keeps the job's setting.}
    JobSpec:
      type: object
      required: [phases]
      properties:
        image: {type: string, description: "[OWNER/]NAME[@sha256:DIGEST], or host. The default is the setting default-image."}
        phases: {type: array, items: {$ref: "#/components/schemas/Phase"}}
        inputs: {type: array, items: {type: string}, description: 'Object URLs, prefixes that end in "/", or globs.'}
        literal_inputs: {type: array, items: {type: string}, description: Object URLs in which no character is special.}
        tasks: {type: string, description: "In place of inputs, the text of a CSV or TSV table. Each row is a task, and each column of the header a variable. A cell that starts with s3:// is pinned, and its variable is a path."}
        each: {type: array, items: {$ref: "#/components/schemas/Each"}, description: The last varies fastest.}
        keep_paths: {type: boolean, description: "Present the inputs of a reduce-files phase under their keys below their pattern's literal directory."}
        output: {type: string, description: "s3://BUCKET/PREFIX/. The default is the user's own bucket."}
        output_suffix: {type: string}
        assets: {type: array, items: {$ref: "#/components/schemas/Asset"}}
        init: {type: string}
        sidecars: {type: array, items: {type: string}, description: SUFFIX or OLD=NEW.}
        limits: {$ref: "#/components/schemas/Limits"}
        allow_partial: {type: boolean}
        allow_damaged_inputs: {type: boolean, description: "Let a task succeed that has read a truncated or corrupt compressed input, sidecar or asset."}
        join: {type: string, enum: [text, bytes], description: "With bytes, unterminated text gains no newline before a single reducer, between the outputs of a split input's pieces, or between the final outputs. The default is text, but fails a task whose pieces could also be binary."}
        env: {type: array, items: {type: string}, description: NAME=VALUE.}
        publish: {type: string, description: The s3://BUCKET/PREFIX/ that receives the files of $MOBULA_OUTPUT_DIR.}
        overwrite: {type: boolean, description: Published files may replace objects that the job did not write.}
        reuse: {type: string, description: The ID of an ended job whose results are taken for unchanged inputs.}
        split_bytes: {type: integer, description: Run the leading maps over pieces of about this size. It requires record_lines or split_format.}
        record_lines: {type: integer, description: The lines of a record. No header is repeated.}
        split_format: {type: string, enum: [fastq, fasta, csv, tsv, vcf, sam], description: Keep records whole and repeat the header in every piece.}
        no_header: {type: boolean, description: The csv or tsv inputs have no header.}
        header_lines: {type: integer, description: The number of leading lines that are the header of the csv or tsv inputs. By default it is the first record.}
        name: {type: string, description: "A label of up to 256 bytes, which need not be unique."}
        max_tasks: {type: integer, description: The most tasks of the job that run at once.}
        max_memory_bytes: {type: integer, description: "A task that exceeds its memory limit runs again with twice as much, up to this."}
        after: {type: array, items: {type: string}, description: "The IDs of jobs that must succeed first. Until then the job is queued, and has pinned no input."}
    Phase:
      type: object
      required: [type, command]
      properties:
        type: {type: string, enum: [map, worker, reduce, reduce-files]}
        command: {type: string}
        reducer_count: {type: integer, default: 1}
        group_by: {type: string, description: Run the reduce phase once for each value of this variable.}
        group_by_key: {type: string, description: "Run the reduce phase once for each value of this regular expression's first capture in the input's key."}
        limits: {$ref: "#/components/schemas/Limits"}
        image: {type: string, description: "This and the given limits replace the job's in this phase."}
    Each:
      type: object
      description: One task for each input or row and each value, which is only text.
      required: [name, values]
      properties:
        name: {type: string}
        values: {type: array, items: {type: string}}
    Asset:
      type: object
      required: [url]
      properties:
        url: {type: string}
    Limits:
      type: object
      description: Limits of each task. An absent one takes the default, or in a retry keeps its value.
      properties:
        cpu: {type: number}
        memory_bytes: {type: integer}
        disk_bytes: {type: integer}
        timeout_seconds: {type: number}
    FsckLine:
      type: object
      properties:
        problem: {$ref: "#/components/schemas/FsckProblem"}
        progress: {$ref: "#/components/schemas/FsckSummary"}
        summary: {$ref: "#/components/schemas/FsckSummary"}
        error: {$ref: "#/components/schemas/Error"}
    FsckProblem:
      type: object
      properties:
        kind: {type: string, enum: [missing, corrupt, unreachable, underreplicated, colocated]}
        url: {type: string}
        owner: {type: string, enum: [object, noncurrent_version, retained_version, part, backup]}
        upload_id: {type: string}
        part_number: {type: integer}
        site: {type: string}
        node: {type: string}
        version_id: {type: string}
        intact_copy_count: {type: integer}
    FsckSummary:
      type: object
      properties:
        record_count: {type: integer}
        copy_count: {type: integer}
        byte_count: {type: integer}
        missing_count: {type: integer}
        corrupt_count: {type: integer}
        unreachable_count: {type: integer}
        underreplicated_count: {type: integer}
        colocated_count: {type: integer}
    CollectionReport:
      type: object
      properties:
        garbage_count: {type: integer}
        orphan_count: {type: integer}
        kept_count: {type: integer, description: Copies that no record references and that were kept at a restore.}
        skipped_nodes: {type: array, items: {type: string}, description: Storage nodes that are down.}
    ShellSpec:
      type: object
      properties:
        image: {type: string}
        input: {type: string}
        command: {type: string}
        sidecars: {type: array, items: {type: string}}
        assets: {type: array, items: {$ref: "#/components/schemas/Asset"}}
        init: {type: string}
        limits: {$ref: "#/components/schemas/Limits"}
        env: {type: array, items: {type: string}}
        job: {type: string, description: "A job whose image, assets, sidecars, init, variables and limits apply unless overridden."}
        terminal_type: {type: string}
        window: {$ref: "#/components/schemas/WindowSize"}
    WindowSize:
      type: object
      properties:
        row_count: {type: integer}
        column_count: {type: integer}
    ShellReference:
      type: object
      properties:
        id: {type: string}
        node: {type: string}
    ShellInput:
      type: object
      properties:
        offset: {type: integer}
        data: {type: string, format: byte}
        ends_input: {type: boolean}
        window: {$ref: "#/components/schemas/WindowSize"}
    ShellOffset:
      type: object
      properties:
        offset: {type: integer}
    ShellOutput:
      type: object
      properties:
        offset: {type: integer}
        stdout: {type: string, format: byte}
        stderr: {type: string, format: byte}
        has_ended: {type: boolean}
        error: {$ref: "#/components/schemas/TaskError"}
    DryRun:
      type: object
      properties:
        image: {type: string}
        input_count: {type: integer}
        input_bytes: {type: integer}
        hidden_count: {type: integer}
        missing: {type: array, items: {type: string}}
    JobReference:
      type: object
      properties:
        id: {type: string}
    JobList:
      type: object
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/JobStatus"}}
        next_cursor: {type: string, description: Set if more jobs follow.}
    JobStatus:
      type: object
      properties:
        image: {type: string, description: "The pinned [OWNER/]NAME@sha256:DIGEST, or host."}
        id: {type: string}
        state: {type: string, enum: [queued, running, succeeded, failed, cancelled]}
        inputs: {type: array, items: {type: string}, description: The first inputs as they were submitted.}
        cpu_seconds: {type: number, description: The CPU time of the commands that have ended.}
        omitted_input_count: {type: integer, description: The submitted inputs beyond those.}
        ended_reducer_count: {type: integer, description: The tasks of all reduce phases that have a result.}
        failed_reducer_count: {type: integer, description: Those that failed; of the current phase only while the job runs.}
        group_count: {type: integer, description: The groups of the phases that have begun.}
        input_count: {type: integer}
        succeeded_count: {type: integer}
        failed_count: {type: integer}
        running_count: {type: integer}
        retry_count: {type: integer}
        remote_input_count: {type: integer}
        input_count_is_lower_bound: {type: boolean, description: "The inputs are still being counted, or the job was aborted before that had ended."}
        name: {type: string}
        after: {type: array, items: {type: string}}
        max_tasks: {type: integer}
        max_memory_bytes: {type: integer}
        hidden_count: {type: integer, description: The objects that the globs leave out only because a wildcard does not match a leading dot.}
        reused_count: {type: integer}
        waiting: {type: string, description: Why a queued or running job makes no progress.}
        stderr: {$ref: "#/components/schemas/StderrSummary"}
        error: {type: string, description: "Why the job failed, if no task's result says so."}
        access_key: {type: string, description: The key that signed the submission. Absent for a job of a version before 5.}
        retry_of: {type: string}
        owner: {type: string}
        phases: {type: array, items: {$ref: "#/components/schemas/Phase"}}
        current_phase: {type: integer, description: An index of phases.}
        output: {type: string, description: The prefix that holds the final outputs.}
        publish: {type: string}
        scheduler: {type: string}
        submitted_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
    StderrSummary:
      type: object
      description: The successful tasks, of all phases, that wrote to stderr.
      properties:
        task_count: {type: integer}
        last_lines: {type: array, items: {$ref: "#/components/schemas/StderrLine"}, description: The commonest first.}
        has_lower_bounds: {type: boolean, description: There were too many distinct lines to count each exactly.}
    StderrLine:
      type: object
      properties:
        text: {type: string}
        task_count: {type: integer}
    ResultLine:
      type: object
      properties:
        result: {$ref: "#/components/schemas/TaskResult"}
        end: {type: boolean}
        error: {$ref: "#/components/schemas/Error"}
    TaskResult:
      type: object
      description: The outcome of one input, or of one reduce task if phase and reducer are set.
      properties:
        task: {type: string, description: 'With tasks or each, "task-" and the number of the task. For a row of tasks, input repeats it.'}
        variables: {type: object, additionalProperties: {type: string}, description: The cells and values as written.}
        group: {type: string, description: The value of $MOBULA_GROUP.}
        input: {type: string}
        input_etag: {type: string}
        phase: {type: integer}
        reducer: {type: integer}
        status: {type: string, enum: [succeeded, failed]}
        output: {type: string}
        node: {type: string}
        error: {$ref: "#/components/schemas/TaskError"}
        stderr: {type: string, description: The last 4 KiB of a successful task's stderr.}
        stderr_offset: {type: integer, description: The bytes of stderr before the part that is kept.}
        files: {type: array, items: {type: string}, description: The URLs of the files that the task left in $MOBULA_OUTPUT_DIR.}
        seconds: {type: number}
        peak_memory_bytes: {type: integer}
        reused: {type: boolean}
        log_id: {type: string, description: "Names the FailureLog of a failed task. Without it, stdout and the error's stderr are all that is kept."}
        stdout: {type: string, format: byte, description: The short stdout of a failed task.}
        log_error: {type: string, description: Why a failed task has no FailureLog although it has written more than the result holds.}
    FailureLog:
      type: object
      properties:
        stderr: {$ref: "#/components/schemas/StreamExcerpt"}
        stdout: {$ref: "#/components/schemas/StreamExcerpt"}
    StreamExcerpt:
      type: object
      description: The first and the last 512 KiB of a stream of size bytes. They do not overlap.
      properties:
        head: {type: string, format: byte}
        tail: {type: string, format: byte}
        size: {type: integer}
    JobLogs:
      type: object
      properties:
        logs: {type: array, items: {$ref: "#/components/schemas/TaskLog"}}
        has_ended: {type: boolean}
    TaskLog:
      type: object
      description: The stderr of one running attempt or piece, from offset on.
      properties:
        task: {type: string}
        input: {type: string}
        phase: {type: integer}
        reducer: {type: integer}
        node: {type: string}
        attempt: {type: integer}
        offset: {type: integer}
        data: {type: string, format: byte}
    TaskError:
      type: object
      properties:
        code:
          type: string
          enum: [NonZeroExit, MemoryLimitExceeded, DiskLimitExceeded, Timeout, InputNotFound,
            InputUnavailable, AccessDenied, QuotaExceeded, OutputKeyTooLong, OutputConflict, InvalidOutput, LineTooLong, OutOfSpace, ToolMismatch, UpstreamFailed, Cancelled, Internal]
        exit_code: {type: integer}
        message: {type: string}
        stderr: {type: string, description: The last 4 KiB.}
    ClusterStatus:
      type: object
      properties:
        warning: {type: string, description: Set if the gateway reaches no majority and reports its cached map.}
        health: {type: string, enum: [healthy, degraded, read-only, unavailable]}
        unreadable_count: {type: integer, description: The objects with no copy on a live node that a bounded sample has found.}
        more_may_be_unreadable: {type: boolean, description: Storage nodes of every data site are down and the sample was not complete.}
        problems: {type: array, items: {type: string}, description: The most severe first.}
        tool_warnings: {type: array, items: {type: string}, description: "Nodes that lack gawk, or whose tasks see other programs than most."}
        diverged_nodes: {type: array, items: {type: string}, description: Metadata nodes of the other half after each site has removed the other.}
        two_site_durability: {type: boolean, description: False from the removal of a site until its restoration has ended. After a restore it can also be false while copies may be missing.}
        single_copy_count: {type: integer, description: The objects with one copy in the remaining site while the other is removed.}
        single_copy_bytes: {type: integer}
        more_may_have_single_copy: {type: boolean, description: Some shard has not been scanned since the removal or its last election.}
        removal_is_temporary: {type: boolean}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        recovery: {$ref: "#/components/schemas/RecoveryStatus"}
        map_version: {type: integer}
        shard_count: {type: integer}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteStatus"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
    SiteStatus:
      type: object
      properties:
        name: {type: string}
        witness: {type: boolean}
        reachable: {type: boolean}
        node_count: {type: integer}
        live_node_count: {type: integer}
        state: {type: string, enum: [active, removed, joining]}
        capacity_bytes: {type: integer}
        free_bytes: {type: integer}
        pending_repair_count: {type: integer}
        garbage_count: {type: integer}
        join: {$ref: "#/components/schemas/SiteJoinStatus"}
    SiteJoinStatus:
      type: object
      description: Present while a joining site receives and verifies its copies.
      properties:
        checked_record_count: {type: integer, description: Records that have been found with their copies in the site.}
        checked_shard_count: {type: integer, description: Shards in which all records have.}
        verified_bytes: {type: integer}
        total_bytes: {type: integer, description: What the site's answering nodes held when the return began.}
        verified_node_count: {type: integer, description: Storage nodes that have read all their copies and have none to repair.}
        unverified_nodes: {type: array, items: {type: string}}
        blockers: {type: array, items: {type: string}, description: What the shards wait for.}
    GroupStatus:
      type: object
      properties:
        name: {type: string, description: control or shard-N.}
        leader: {type: string, description: Empty if no reachable replica has a leader.}
        term: {type: integer}
        forced_recovery_count: {type: integer}
        applied_index: {type: integer}
        silent_site: {type: string, description: A data site that does not acknowledge.}
        stop_reason: {type: string, description: "Why the group does not serve, unless it only lacks a majority."}
        metadata_lost: {type: boolean, description: The group lacks entries that it had committed.}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
    ReplicaStatus:
      type: object
      properties:
        node: {type: string}
        state: {type: string, enum: [voter, joining, leaving, recovering, divergent, failed, unreachable]}
        lag: {type: integer, description: Entries behind the group's applied index.}
        rebuild_count: {type: integer, description: Databases found damaged or divergent since the replica started.}
        detail: {type: string}
    ChangeRequest:
      type: object
      properties:
        apply: {type: boolean, description: Without it nothing changes.}
        force: {type: boolean}
        accept_data_loss: {type: boolean, description: Permits a forced removal that can lose a confirmed write.}
        temporary: {type: boolean, description: The removal of a site gives only new objects a second copy in the other site.}
    ChangePlan:
      type: object
      properties:
        applied: {type: boolean}
        actions: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}}
        problems: {type: array, items: {type: string}, description: What prevents the change.}
        copy_count: {type: integer}
        byte_count: {type: integer}
        free_bytes: {type: integer, description: Space on the nodes that would receive the copies.}
        replica_count: {type: integer}
        stopped_groups: {type: array, items: {type: string}, description: The Raft groups that an applied restore has not restored and that do not serve.}
    BucketSettings:
      type: object
      required: [copies_per_site]
      properties:
        copies_per_site: {type: integer, enum: [1, 2]}
    NodeStatus:
      type: object
      properties:
        name: {type: string}
        site: {type: string}
        address: {type: string}
        roles: {type: array, items: {type: string, enum: [gateway, metadata, storage, scheduler]}}
        state: {type: string, enum: [active, draining, removed]}
        live: {type: boolean}
        down_seconds: {type: integer}
        rack: {type: string}
        slow: {type: boolean, description: The node is live and avoided.}
        slow_cause: {type: string, enum: [delayed, disk, flapping, late_ticks, recent]}
        maintenance_until: {type: string, format: date-time, description: Set while the node is in maintenance.}
        version: {type: string, description: The build of the node's last start.}
        task_state: {type: string, enum: [accepted, finishing, cordoned, no-sandbox], description: Absent if the node is not meant to run tasks.}
        sourceless_repair_count: {type: integer, description: The pending repairs that find no intact copy on a live node.}
        problem: {type: string, description: Why a live node's metadata role is out of service.}
        replica_count: {type: integer}
        pending_repair_count: {type: integer}
        garbage_count: {type: integer}
        capacity_bytes: {type: integer}
        free_bytes: {type: integer}
        copy_count: {type: integer}
        running_task_count: {type: integer}
        queued_task_count: {type: integer}
    UpgradeStatus:
      type: object
      required: [active_version, target_version, pending_nodes]
      properties:
        active_version: {type: integer, description: The format that the nodes write.}
        target_version: {type: integer, description: The newest format that any node has.}
        pending_nodes: {type: array, items: {type: string}, description: Those that have not started with target_version.}
    FinalizeRequest:
      type: object
      properties:
        force: {type: boolean, description: Ignore the pending nodes that are down.}
    NodeSelection:
      type: object
      description: Either nodes or a rack.
      properties:
        nodes: {type: array, items: {type: string}}
        rack: {type: string}
    MaintenanceRequest:
      type: object
      properties:
        nodes: {type: array, items: {type: string}}
        rack: {type: string}
        duration_seconds: {type: number, description: From 1 to 604800. Absent with end.}
        end: {type: boolean, description: Without nodes or a rack it applies to all nodes.}
    StopCheck:
      type: object
      required: [nodes, problems, warnings]
      properties:
        nodes: {type: array, items: {type: string}}
        problems: {type: array, items: {type: string}, description: Empty if the nodes can stop.}
        warnings: {type: array, items: {type: string}}
    User:
      type: object
      required: [name]
      properties:
        name: {type: string}
        administrator: {type: boolean}
    UserCredentials:
      type: object
      properties:
        name: {type: string}
        access_key: {type: string}
        secret_key: {type: string}
        read_only: {type: boolean}
    UserList:
      type: object
      properties:
        users: {type: array, items: {$ref: "#/components/schemas/User"}}
    Backup:
      type: object
      properties:
        id: {type: string}
        cluster_id: {type: string}
        time: {type: string, format: date-time}
        groups: {type: array, items: {$ref: "#/components/schemas/BackupGroup"}}
        max_retained_bytes: {type: integer}
    BackupStatus:
      type: object
      properties:
        id: {type: string}
        time: {type: string, format: date-time}
        state: {type: string, enum: [complete, unfinished, partial, over-limit, damaged]}
        retained_count: {type: integer, description: The deleted versions and parts that stay for the backup.}
        retained_bytes: {type: integer}
        max_retained_bytes: {type: integer}
    RecoveryStatus:
      type: object
      description: Absent while a shard does not answer.
      properties:
        backups: {type: array, items: {$ref: "#/components/schemas/BackupStatus"}}
        checking: {type: boolean, description: Set from a restore until every record has been compared with the storage nodes.}
        unreadable_count: {type: integer, description: The restored versions and parts of which no live node has a copy.}
        underreplicated_count: {type: integer, description: Those whose record names no copy in some data site.}
        salvage_pending: {type: boolean, description: Set from a recovery that may have undone writes until a salvage has ended.}
        suspended_key_count: {type: integer}
    BackupGroup:
      type: object
      properties:
        group: {type: integer, description: 0 is the cluster map and N+1 is shard N.}
        term: {type: integer}
        index: {type: integer}
        node: {type: string}
        staged_writes: {type: string, format: byte, description: Opaque. A restore needs it.}
        replaced_term: {type: integer, description: "Only in the uploads of a rollback. Return it unchanged, so that a resend is recognized."}
    BackupChunk:
      type: object
      properties:
        data: {type: string, format: byte}
        next: {type: string, description: Absent in the last chunk.}
    RestoreChunk:
      type: object
      properties:
        node: {type: string}
        number: {type: integer, description: Counts from 0.}
        data: {type: string, format: byte}
        last: {type: boolean}
    RestoreRequest:
      type: object
      properties:
        change: {$ref: "#/components/schemas/ChangeRequest"}
        backup: {$ref: "#/components/schemas/Backup"}
        uploads: {type: array, items: {$ref: "#/components/schemas/BackupGroup"}, description: Those of the plan after all were sent.}
    RestorePlan:
      type: object
      properties:
        plan: {$ref: "#/components/schemas/ChangePlan"}
        uploads: {type: array, items: {$ref: "#/components/schemas/BackupGroup"}}
    AuditRecord:
      type: object
      properties:
        time: {type: string, format: date-time}
        user: {type: string}
        operation: {type: string}
        bucket: {type: string}
        key: {type: string}
        status: {type: integer}
        detail: {type: string}
        request_id: {type: string}
        address: {type: string}
        gateway: {type: string}
    AuditReport:
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
        truncated: {type: boolean}
        warnings: {type: array, items: {type: string}}
    BucketUsage:
      type: object
      properties:
        bucket: {type: string}
        owner: {type: string}
        object_count: {type: integer}
        total_bytes: {type: integer}
        object_bytes: {type: integer}
        retained_bytes: {type: integer}
        part_bytes: {type: integer}
    BucketUsageList:
      type: object
      properties:
        buckets: {type: array, items: {$ref: "#/components/schemas/BucketUsage"}}
    CPUUsage:
      type: object
      properties:
        user: {type: string}
        job_count: {type: integer}
        cpu_seconds: {type: number}
    CPUUsageList:
      type: object
      properties:
        users: {type: array, items: {$ref: "#/components/schemas/CPUUsage"}}
    SalvageRequest:
      type: object
      properties:
        bucket: {type: string, description: It must belong to an administrator or be absent.}
        node: {type: string}
        cursor: {type: string, description: The field next of the previous report.}
    SalvageReport:
      type: object
      properties:
        copy_count: {type: integer}
        created_count: {type: integer}
        damaged_count: {type: integer}
        next: {type: string, description: Absent after the node's last page.}
