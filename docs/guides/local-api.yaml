openapi: "3.1.0"
info: {title: blindrelay local API, version: "1", description: local-api.md has the rules. OpenApiTest checks this file against the routes.}
servers: [{url: "http://127.0.0.1:{port}/v1", variables: {port: {default: "0", description: See the file app/url.}}}]
security: [{token: []}]
paths:
  "/spaces/{space}/documents/{document}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Reads a document
      parameters:
        - {name: have, in: query, schema: {type: string}, description: "Ids, with commas. The value is null if those are still its heads."}
        - {name: seen, in: query, schema: {type: string}, description: "Ids, with commas: the earlier version that the following refer to."}
        - {name: text, in: query, schema: {type: string}, description: "A pointer to a text, in which from and to are followed."}
        - {name: from, in: query, schema: {type: integer}}
        - {name: to, in: query, schema: {type: integer}}
        - {name: item, in: query, schema: {type: string}, description: A pointer to a list item to follow.}
        - {name: field, in: query, schema: {type: string}, description: "A pointer, for written_again."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Document"}}}}
        default: {"$ref": "#/components/responses/Error"}
    put:
      summary: "Creates it, or writes what differs from the version seen. The answer names the saved version, even if nothing differed"
      parameters: [{name: seen, in: query, schema: {type: string}, description: "Ids, with commas, or latest. An existing document needs it."}]
      requestBody: {content: {application/json: {schema: {type: object}}}}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
    delete: {summary: Deletes it, responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}}
  "/spaces/{space}/documents/{document}/restore":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Brings a deleted one back
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/state":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: "What is known even of one that is deleted, erased or wholly held"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  heads: {type: array, items: {"$ref": "#/components/schemas/Id"}}
                  conflicts: {type: array, items: {"$ref": "#/components/schemas/Conflict"}}
                  held: {type: array, items: {"$ref": "#/components/schemas/Held"}}
                  erased: {type: boolean}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/edits":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: "Makes one edit, which is a patch, back_to, deleted or detach"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                patch: {type: array, items: {type: object}, description: "A JSON Patch, which may use splice and increment."}
                back_to:
                  type: array
                  items: {"$ref": "#/components/schemas/Id"}
                  description: Makes the value and the attachments what they were with those changes.
                confirmed: {type: boolean, description: Lets back_to write text that was in conflict then.}
                deleted: {type: boolean}
                detach: {type: string, description: The name of an attachment.}
                seen: {"$ref": "#/components/schemas/Seen"}
                id: {type: string, description: Makes it safe to send again. It needs seen.}
                repeat: {type: boolean, description: Sends again an edit that had no id.}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/resolve":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: "Settles a conflict, unless it is settled or has changed"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [conflict, choice]
              properties:
                conflict: {type: string}
                choice: {type: integer, description: An index into its values.}
                id: {type: string}
                seen: {type: array, items: {"$ref": "#/components/schemas/Id"}, description: It needs id.}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/admit":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: "As an admin, gives effect to held bundles, and to the earlier parts of their import"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [bundles]
              properties:
                bundles: {type: array, items: {"$ref": "#/components/schemas/Id"}}
                other_documents: {type: boolean, description: "Without it, the call is refused if any other edit would take effect."}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {admitted: {type: array, items: {"$ref": "#/components/schemas/Held"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/undo":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: "Takes back this device's latest edit, or those named"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                changes: {type: array, items: {"$ref": "#/components/schemas/Id"}}
                id: {type: string, description: It needs changes.}
                seen: {type: array, items: {"$ref": "#/components/schemas/Id"}, description: It needs id.}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/redo":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Takes back the latest undo
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/history":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: "Lists its revisions, the latest first"
      parameters:
        - {name: skip, in: query, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000}}
        - {name: values, in: query, schema: {type: integer, minimum: 0, maximum: 1}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  revisions: {type: array, items: {"$ref": "#/components/schemas/Revision"}}
                  total: {type: integer}
                  heads: {type: array, items: {"$ref": "#/components/schemas/Id"}}
                  tips: {type: array, items: {"$ref": "#/components/schemas/Id"}, description: "The revisions that no other follows, held ones too."}
                  values: {type: object, additionalProperties: {type: array, items: {"$ref": "#/components/schemas/Difference"}}}
                  disputed:
                    type: object
                    additionalProperties: {type: array, items: {type: string}}
                    description: "By revision, the pointers that were in conflict."
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/history/{changes}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/changes"}]
    get:
      summary: Its value as of some changes
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Version"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/if-admitted":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Its version if all its held edits were admitted
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Version"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/versions":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: A line with a Version for each of up to 100 lists of changes. It reads the history once
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [at], properties: {at: {type: array, items: {type: array, items: {"$ref": "#/components/schemas/Id"}}}}}
      responses: {"200": {description: OK, content: {application/x-ndjson: {}}}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/problems":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Checks it against its form
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {problems: {type: array, items: {"$ref": "#/components/schemas/Problem"}}, warnings: {type: array, items: {type: string}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/csv":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: "Exports a table. Without partial, refused unless the document is all here"
      parameters: [{name: table, in: query, required: true, schema: {type: string}}, {name: partial, in: query, schema: {type: integer, minimum: 0, maximum: 1}}]
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
    post:
      summary: Imports a table
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}, description: A column.}
        - {name: check, in: query, schema: {type: integer, minimum: 0, maximum: 1}, description: Only gives the preview.}
        - {name: code, in: query, schema: {type: string}, description: Holds the import to that preview.}
      requestBody: {content: {text/csv: {}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Import"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/attachments":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Lists its attachments
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  attachments: {type: array, items: {"$ref": "#/components/schemas/Attachment"}}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/attachments/{attachment}":
    parameters:
      - {"$ref": "#/components/parameters/space"}
      - {"$ref": "#/components/parameters/document"}
      - {"$ref": "#/components/parameters/attachment"}
    get:
      summary: Reads an attachment
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
    put:
      summary: Adds or replaces it
      parameters: [{name: preview_bytes, in: query, schema: {type: integer}, description: So many bytes at the start of the body are its preview.}]
      requestBody: {content: {application/octet-stream: {}}}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
    delete: {summary: Removes it, responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}}
  "/spaces/{space}/documents/{document}/attachments/{attachment}/preview":
    parameters:
      - {"$ref": "#/components/parameters/space"}
      - {"$ref": "#/components/parameters/document"}
      - {"$ref": "#/components/parameters/attachment"}
    get: {summary: Reads its preview, responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}}
  "/spaces/{space}/documents/{document}/attachments/{attachment}/fetch":
    parameters:
      - {"$ref": "#/components/parameters/space"}
      - {"$ref": "#/components/parameters/document"}
      - {"$ref": "#/components/parameters/attachment"}
    post:
      summary: "Downloads it, if it is not on the device"
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/attachments/{attachment}/history":
    parameters:
      - {"$ref": "#/components/parameters/space"}
      - {"$ref": "#/components/parameters/document"}
      - {"$ref": "#/components/parameters/attachment"}
    get:
      summary: The changes that ever attached that name. Ask before repeating a PUT that got no answer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {changes: {type: array, items: {"$ref": "#/components/schemas/Id"}}, warnings: {type: array, items: {type: string}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/send-first":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Sends its attachments before any others
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/attachment-policy":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Which of the document's attachments are kept
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
        default: {"$ref": "#/components/responses/Error"}
    put:
      summary: Sets that
      requestBody: {content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/attachment-policy":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: Which of the space's attachments are kept
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
        default: {"$ref": "#/components/responses/Error"}
    put:
      summary: Sets that
      requestBody: {content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Policy"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/start":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Creates it with what its form carries over from an earlier report
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [from]
              properties: {from: {type: string}, value: {type: object, description: Goes on top of defaults and carried values.}, fetch: {type: boolean}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  form: {type: string}
                  attachments: {type: integer}
                  left_out: {type: array, items: {type: string}, description: What has no place of the same meaning and secrecy.}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/comments":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Comments on a place of that version
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [seen, text]
              properties: {seen: {type: array, items: {"$ref": "#/components/schemas/Id"}}, pointer: {type: string}, text: {type: string}}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/submit":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Hands it in for review
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [seen]
              properties: {seen: {type: array, items: {"$ref": "#/components/schemas/Id"}}, text: {type: string}}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/return":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    post:
      summary: Sends it back
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [seen]
              properties: {seen: {type: array, items: {"$ref": "#/components/schemas/Id"}}, text: {type: string}}
      responses: {"200": {"$ref": "#/components/responses/Written"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/sign-offs":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}]
    get:
      summary: Lists its sign-offs
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  sign_offs: {type: array, items: {"$ref": "#/components/schemas/SignOff"}}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
    post:
      summary: Signs the version with those heads
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [seen]
              properties: {seen: {type: array, items: {"$ref": "#/components/schemas/Id"}}, reason: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/SignOff"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/sign-offs/{id}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: The signed version
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Version"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/amendments":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: How the present version differs
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  amendments: {type: array, items: {"$ref": "#/components/schemas/Difference"}}
                  disputed: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/other-keys":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: The keys that its form lacks or marks as internal, and whether the customer's copy is issued
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {other_keys: {type: array, items: {type: string}}, files_left_out: {type: array, items: {type: string}}, needs_copy: {type: boolean}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/issue":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: The HTML file
      parameters:
        - {name: whole, in: query, schema: {type: boolean}, description: With the original photos.}
        - {name: with_other_keys, in: query, schema: {type: boolean}, description: "Whole, and with those keys."}
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/attachments/{attachment}":
    parameters:
      - {"$ref": "#/components/parameters/space"}
      - {"$ref": "#/components/parameters/document"}
      - {"$ref": "#/components/parameters/id"}
      - {"$ref": "#/components/parameters/attachment"}
    get:
      summary: A signed attachment
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/fetch":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    post:
      summary: Downloads that version's attachments
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/fetch-copy":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    post:
      summary: Downloads only what the customer's copy shows
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/documents/{document}/sign-offs/{id}/originals":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/document"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: The ZIP file that goes with the customer's copy
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/indexes":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: Lists the indexes of a space
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/indexes/{index}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/index"}]
    put:
      summary: "Declares one, of a field or of texts"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {field: {type: string, description: A pointer.}, text: {type: array, items: {type: string}, description: Pointers.}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
    delete:
      summary: Drops it
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/query":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Finds documents in a space. With an empty body it lists them
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                where: {"$ref": "#/components/schemas/Filter"}
                order_by: {type: string}
                descending: {type: boolean}
                limit: {type: integer, minimum: 1, maximum: 1000}
                after: {type: string}
                select: {type: array, items: {type: string}, description: The top-level keys to keep.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Rows"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/count":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Counts them by an index
      requestBody:
        content:
          application/json: {schema: {type: object, required: [by], properties: {by: {type: string}, where: {"$ref": "#/components/schemas/Filter"}}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {groups: {type: array, items: {"$ref": "#/components/schemas/Group"}}, warnings: {type: array, items: {type: string}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/changes":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: The documents that changed after a token
      parameters: [{name: token, in: query, schema: {type: string}}, {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  documents: {type: array, items: {"$ref": "#/components/schemas/Change"}}
                  token: {type: string}
                  more: {type: boolean}
                  restarted: {type: boolean, description: Discard what was built from earlier pages.}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/all/indexes":
    get:
      summary: Lists the indexes of all spaces
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/all/indexes/{index}":
    parameters: [{"$ref": "#/components/parameters/index"}]
    put:
      summary: "Declares one, of a field or of texts"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {field: {type: string, description: A pointer.}, text: {type: array, items: {type: string}, description: Pointers.}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
    delete:
      summary: Drops it
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {indexes: {type: array, items: {"$ref": "#/components/schemas/Index"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/all/query":
    post:
      summary: Finds documents in all spaces. With an empty body it lists them
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                where: {"$ref": "#/components/schemas/Filter"}
                order_by: {type: string}
                descending: {type: boolean}
                limit: {type: integer, minimum: 1, maximum: 1000}
                after: {type: string}
                select: {type: array, items: {type: string}, description: The top-level keys to keep.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Rows"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/all/count":
    post:
      summary: Counts them by an index
      requestBody:
        content:
          application/json: {schema: {type: object, required: [by], properties: {by: {type: string}, where: {"$ref": "#/components/schemas/Filter"}}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {groups: {type: array, items: {"$ref": "#/components/schemas/Group"}}, warnings: {type: array, items: {type: string}}}
        default: {"$ref": "#/components/responses/Error"}
  "/all/changes":
    get:
      summary: The documents that changed after a token
      parameters: [{name: token, in: query, schema: {type: string}}, {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  documents: {type: array, items: {"$ref": "#/components/schemas/Update"}}
                  token: {type: string}
                  more: {type: boolean}
                  restarted: {type: boolean, description: Discard what was built from earlier pages.}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/query/csv":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: "All that a query finds, as CSV. Without partial, refused if rows may be missing"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {where: {"$ref": "#/components/schemas/Filter"}, order_by: {type: string}, descending: {type: boolean}, partial: {type: boolean}}
      responses: {"200": {"$ref": "#/components/responses/Bytes"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/deleted":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: "The deleted documents with their last values, the latest first"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                limit: {type: integer, minimum: 1, maximum: 1000}
                select: {type: array, items: {type: string}}
                unsaved: {type: boolean, description: Leaves out the saved ones.}
                undecided: {type: boolean, description: Keeps only those with a conflict.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Rows"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/held":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: The documents with held edits
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                limit: {type: integer, minimum: 1, maximum: 1000}
                select: {type: array, items: {type: string}}
                unsaved: {type: boolean, description: Leaves out the saved ones.}
                undecided: {type: boolean, description: Keeps only those with a conflict.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Rows"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/csv":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Imports a document from each row
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}, description: A column.}
        - {name: check, in: query, schema: {type: integer, minimum: 0, maximum: 1}, description: Only gives the preview.}
        - {name: code, in: query, schema: {type: string}, description: Holds the import to that preview.}
        - {name: form, in: query, schema: {type: string}, description: "The id of a published form, or of the built-in one."}
        - {name: spare_signed, in: query, schema: {type: integer, minimum: 0, maximum: 1}, description: Refuses rows that would amend a signed report.}
      requestBody: {content: {text/csv: {}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Import"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/forms":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: Lists its forms
      parameters: [{name: brief, in: query, schema: {type: boolean}, description: Leaves out their fields.}]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {forms: {type: array, items: {"$ref": "#/components/schemas/Form"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
    post:
      summary: Publishes the form with this JSON Schema
      requestBody: {content: {application/json: {schema: {type: object}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Form"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/forms/{id}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/id"}]
    get:
      summary: One of them
      parameters: [{name: brief, in: query, schema: {type: boolean}, description: Leaves out its schema.}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Form"}}}}
        default: {"$ref": "#/components/responses/Error"}
    delete:
      summary: Retires that version, or all of that name
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/all/forms":
    get:
      summary: Lists the forms that a new space gets
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {forms: {type: array, items: {"$ref": "#/components/schemas/Form"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
    post:
      summary: Publishes a form in every space, new ones too
      requestBody: {content: {application/json: {schema: {type: object}}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  id: {type: string}
                  title: {type: string}
                  missed: {type: array, items: {type: string}, description: One sentence for each space that is left.}
        default: {"$ref": "#/components/responses/Error"}
  "/all/forms/{id}":
    parameters: [{"$ref": "#/components/parameters/id"}]
    delete:
      summary: Retires it in every space
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {missed: {type: array, items: {type: string}}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/built-in-form":
    get:
      summary: The built-in form
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Form"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/members":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: Lists its members
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {members: {type: array, items: {"$ref": "#/components/schemas/Member"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/members/{device}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/device"}]
    put:
      summary: "Gives an enrolled device a role. The next roster undoes that for a person's device, unless it says the same"
      requestBody:
        content: {application/json: {schema: {type: object, required: [role], properties: {role: {"$ref": "#/components/schemas/Role"}}}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {members: {type: array, items: {"$ref": "#/components/schemas/Member"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/approvers":
    parameters: [{"$ref": "#/components/parameters/space"}]
    get:
      summary: Lists who may sign
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {approvers: {type: array, items: {type: string}}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/approvers/{device}":
    parameters: [{"$ref": "#/components/parameters/space"}, {"$ref": "#/components/parameters/device"}]
    put:
      summary: Appoints an approver
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {approvers: {type: array, items: {type: string}}}}}}}
        default: {"$ref": "#/components/responses/Error"}
    delete:
      summary: "Withdraws one. It syncs first, and refuses if it cannot"
      parameters: [{name: offline, in: query, schema: {type: boolean}, description: Does not sync first.}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {approvers: {type: array, items: {type: string}}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/erasure/request":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Asks for an erasure
      requestBody:
        content: {application/json: {schema: {type: object, required: [documents], properties: {documents: {type: array, items: {type: string}}}}}}
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/erasure/withdraw":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Takes that back
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                documents: {type: array, items: {type: string}}
                pending: {type: boolean, description: "In place of documents: all that is requested or held."}
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/spaces/{space}/erasure/plan":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Says what would be destroyed
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                documents: {type: array, items: {type: string}}
                judged:
                  type: array
                  items: {"$ref": "#/components/schemas/Judged"}
                  description: "In place of documents. One that has changed, or has a conflict or held edits, is refused."
                pending: {type: boolean, description: "In place of documents: all that is requested or held."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/ErasurePlan"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/spaces/{space}/erasure/confirm":
    parameters: [{"$ref": "#/components/parameters/space"}]
    post:
      summary: Destroys it. An erased document is then not_found
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [confirm, recovery]
              properties:
                documents: {type: array, items: {type: string}}
                pending: {type: boolean, description: "In place of documents: all that is requested or held."}
                confirm: {type: string, description: The code of the plan.}
                recovery: {type: string, description: The text of the recovery file.}
                recovery_code: {type: string}
                passphrase: {type: string, description: For a file from before 0.6.0.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/ErasurePlan"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/organization":
    get:
      summary: "The organization's public file, as its host needs it"
      responses: {"200": {description: OK, content: {application/json: {schema: {type: object}}}}, default: {"$ref": "#/components/responses/Error"}}
  "/devices":
    get:
      summary: "As an administrator, syncs and lists the devices with their statuses"
      parameters:
        - {name: only, in: query, schema: {type: string}, description: "Traits, with commas."}
        - {name: silent_since, in: query, schema: {type: string, format: date-time}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  devices: {type: array, items: {"$ref": "#/components/schemas/FleetDevice"}}
                  gaps: {type: array, items: {type: string}, description: Why something newer may be missing. Show them.}
        default: {"$ref": "#/components/responses/Error"}
  "/devices/{device}/revoke":
    parameters: [{"$ref": "#/components/parameters/device"}]
    post:
      summary: Revokes a device for good. It tries to sync before and after
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {erase: {type: boolean, description: "Asks it to erase its spaces, unless they have unsent work."}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  spaces: {type: array, items: {type: string}, description: Those that this device removes it from.}
                  saved: {type: boolean, description: "If not, the device is not shut out until a sync succeeds."}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/people":
    get:
      summary: Lists the people
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {people: {type: array, items: {"$ref": "#/components/schemas/Person"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/teams":
    get:
      summary: Lists the teams
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {teams: {type: array, items: {"$ref": "#/components/schemas/Team"}}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/people/{person}/revoke":
    parameters: [{"$ref": "#/components/parameters/person"}]
    post:
      summary: Revokes all devices of a leaver
      requestBody: {content: {application/json: {schema: {type: object, properties: {erase: {type: boolean}}}}}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {type: object, properties: {devices: {type: array, items: {"$ref": "#/components/schemas/EnrolledDevice"}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/people/{person}/rename":
    parameters: [{"$ref": "#/components/parameters/person"}]
    post:
      summary: Renames a person
      requestBody: {content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}}
      responses: {"200": {"$ref": "#/components/responses/Done"}, default: {"$ref": "#/components/responses/Error"}}
  "/roster/plan":
    post:
      summary: Says what applying a roster would do
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [rows], properties: {rows: {type: array, items: {"$ref": "#/components/schemas/RosterRow"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/RosterPlan"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/roster/apply":
    post:
      summary: "Syncs, and applies all of it or nothing"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [rows, confirm]
              properties:
                rows: {type: array, items: {"$ref": "#/components/schemas/RosterRow"}}
                confirm: {type: string, description: The code of the plan.}
                offline: {type: boolean, description: Does not sync first.}
                remove_up_to: {type: integer, description: Needed if the plan warns that it removes many devices.}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {plan: {"$ref": "#/components/schemas/RosterPlan"}, invites: {type: object, additionalProperties: {type: string}}}
        default: {"$ref": "#/components/responses/Error"}
  "/invitations":
    get:
      summary: Lists the invitations
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  invitations: {type: array, items: {"$ref": "#/components/schemas/Invitation"}}
                  uninvited: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
    post:
      summary: "Makes them for these devices, or for all that are uninvited"
      requestBody:
        content: {application/json: {schema: {type: object, properties: {devices: {type: array, items: {type: string}}, days: {type: integer}}}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {invitations: {type: array, items: {"$ref": "#/components/schemas/NewInvitation"}}, saved: {type: boolean}}
        default: {"$ref": "#/components/responses/Error"}
  "/invitations/{device}/withdraw":
    parameters: [{"$ref": "#/components/parameters/device"}]
    post:
      summary: Withdraws one
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties: {invitations: {type: array, items: {"$ref": "#/components/schemas/Invitation"}}, saved: {type: boolean}}
        default: {"$ref": "#/components/responses/Error"}
  "/qr-code":
    post:
      summary: Draws a text as a QR code
      requestBody: {content: {application/json: {schema: {type: object, required: [text], properties: {text: {type: string}}}}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {size: {type: integer}, path: {type: string, description: For SVG.}}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/status":
    get:
      summary: Where the device stands
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Status"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/online":
    put:
      summary: "Starts syncing, or stops, which also ends a POST /sync as refused. It is remembered"
      requestBody: {content: {application/json: {schema: {type: object, required: [online], properties: {online: {type: boolean}}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Status"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/metered":
    put:
      summary: "While it is true, others' attachments and long histories stay on the cluster. It is remembered"
      requestBody: {content: {application/json: {schema: {type: object, required: [metered], properties: {metered: {type: boolean}}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Status"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/attachment-budget":
    put:
      summary: Sets the room for attachments. The next complete sync evicts, or with offline this call
      requestBody: {content: {application/json: {schema: {type: object, required: [megabytes], properties: {megabytes: {type: integer}, offline: {type: boolean}}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Attachments"}}}}
        default: {"$ref": "#/components/responses/Error"}
    delete:
      summary: Goes back to the default
      responses:
        "200": {description: OK, content: {application/json: {schema: {"$ref": "#/components/schemas/Attachments"}}}}
        default: {"$ref": "#/components/responses/Error"}
  "/sync":
    post:
      summary: "Syncs, and waits. All work is saved only with up_to_date or a current_as_of"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {timeout_s: {type: integer, minimum: 1, maximum: 3600, description: "Default: 60."}, history: {enum: [newest, all]}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  up_to_date: {type: boolean}
                  as_of: {type: [string, "null"], format: date-time}
                  current_as_of: {type: [string, "null"], format: date-time}
                  rest_is_synced: {type: boolean, description: Only the spaces that the problems name are left.}
                  rest_synced_as_of: {type: [string, "null"], format: date-time}
                  changes_sent: {type: integer}
                  changes_received: {type: integer}
                  problems: {type: array, items: {type: string}}
                  causes: {type: array, items: {"$ref": "#/components/schemas/Cause"}}
                  warnings: {type: array, items: {type: string}}
        default: {"$ref": "#/components/responses/Error"}
  "/events":
    get:
      summary: "Server-sent events: status, with a Status, and changes, with a space and a page of its feed"
      responses: {"200": {description: OK, content: {text/event-stream: {}}}, default: {"$ref": "#/components/responses/Error"}}
  "/draft-key":
    get:
      summary: "For the page: the key for what it keeps in the browser"
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {key: {type: array, items: {type: integer}}}}}}}
        default: {"$ref": "#/components/responses/Error"}
components:
  securitySchemes: {token: {type: http, scheme: bearer, description: See the file app/header.}}
  parameters:
    attachment: {name: attachment, in: path, required: true, schema: {type: string}}
    changes: {name: changes, in: path, required: true, schema: {type: string}, description: "Ids, with commas."}
    device: {name: device, in: path, required: true, schema: {type: string}}
    document: {name: document, in: path, required: true, schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {type: string}}
    index: {name: index, in: path, required: true, schema: {type: string}}
    person: {name: person, in: path, required: true, schema: {type: string}}
    space: {name: space, in: path, required: true, schema: {type: string}}
  responses:
    Written:
      description: It is fsynced on the device.
      content: {application/json: {schema: {type: object, properties: {change: {"$ref": "#/components/schemas/Id"}}}}}
    Done: {description: An empty object., content: {application/json: {schema: {type: object}}}}
    Bytes: {description: A download., content: {application/octet-stream: {}}}
    Error: {description: An error., content: {application/json: {schema: {"$ref": "#/components/schemas/Error"}}}}
  schemas:
    Id: {type: string, pattern: "^[0-9a-f]{64}$"}
    Seen:
      description: "The heads of the version that the write saw, whole, or [ID] from the write before."
      anyOf: [{type: array, items: {"$ref": "#/components/schemas/Id"}}, {const: latest}]
    Role: {enum: [reader, writer, admin]}
    DocumentStatus: {enum: [on_device, text_saved, saved, held]}
    SignOffState: {enum: [unsigned, signed, amended, withdrawn, unknown]}
    Heard: {enum: [all, not_all, unknown]}
    Trait: {enum: [known, unknown, old_version, unsent_work, lacks_revocation, lacks_erasure]}
    Error:
      type: object
      properties:
        error:
          enum:
            - bad_request
            - unauthorized
            - forbidden
            - not_found
            - wrong_method
            - refused
            - undo_refused
            - unconfirmed
            - deleted
            - too_large
            - bug
            - busy
            - unknown_outcome
        message: {type: string}
    Document:
      type: object
      properties:
        name: {type: string}
        value: {type: [object, "null"]}
        heads: {type: array, items: {"$ref": "#/components/schemas/Id"}}
        status: {"$ref": "#/components/schemas/DocumentStatus"}
        conflicts: {type: array, items: {"$ref": "#/components/schemas/Conflict"}}
        attachments: {type: array, items: {type: string}}
        attachment_ids:
          type: object
          additionalProperties: {"$ref": "#/components/schemas/Id"}
          description: Each changes when another file takes that name.
        held: {type: array, items: {"$ref": "#/components/schemas/Held"}}
        warnings: {type: array, items: {type: string}}
        sign_off: {"$ref": "#/components/schemas/SignOffState"}
        sign_offs: {type: array, items: {"$ref": "#/components/schemas/SignOff"}}
        signed_as_shown: {type: array, items: {"$ref": "#/components/schemas/Id"}, description: The sign-offs that are of this version.}
        may_sign: {type: boolean}
        review: {type: object, properties: {state: {"$ref": "#/components/schemas/ReviewState"}, notes: {type: array, items: {"$ref": "#/components/schemas/ReviewNote"}}}}
        selection: {type: [array, "null"], items: {type: integer}, description: Where from and to are now; null if the text was overwritten.}
        index: {type: [integer, "null"], description: Where the item is now; null if it was removed.}
        written_again:
          type: boolean
          description: The field has since been given the same value. Whoever still types there should go on editing that version.
    Conflict:
      type: object
      properties:
        id: {type: string}
        kind: {enum: [value, text, removed, attachment]}
        pointer: {type: string}
        index: {type: integer}
        values: {type: array, items: {"$ref": "#/components/schemas/ConflictValue"}}
    ConflictValue:
      type: object
      properties:
        value: {description: "Of two files with one name, the name to get it by."}
        removed: {type: boolean}
        author: {type: string}
        change: {"$ref": "#/components/schemas/Id"}
        merged: {type: boolean}
    Held: {type: object, properties: {bundle: {"$ref": "#/components/schemas/Id"}, author: {type: string}, changes: {type: integer}}}
    Revision:
      type: object
      properties:
        id: {"$ref": "#/components/schemas/Id"}
        author: {type: string}
        device: {"$ref": "#/components/schemas/Id"}
        dependencies: {type: array, items: {"$ref": "#/components/schemas/Id"}}
        summary: {type: string}
        held: {type: boolean}
        person: {type: [string, "null"]}
        written_at: {type: [string, "null"], format: date-time}
        stored_by: {type: [string, "null"], format: date-time}
    Difference: {type: object, properties: {pointer: {type: string}, before: {}, after: {}}}
    Version:
      type: object
      properties:
        value: {type: object}
        attachments: {type: array, items: {type: string}}
        deleted: {type: boolean}
        disputed: {type: array, items: {type: string}, description: The pointers that were in conflict. A text there may be a mix that nobody wrote.}
    SignOff:
      type: object
      properties:
        id: {"$ref": "#/components/schemas/Id"}
        signer: {type: string}
        person: {type: [string, "null"]}
        device: {"$ref": "#/components/schemas/Id"}
        signed_at: {type: string, format: date-time}
        reason: {type: string}
        heads: {type: array, items: {"$ref": "#/components/schemas/Id"}}
        replaced: {type: boolean}
        withdrawn: {type: boolean}
        has_copy: {type: boolean}
    Attachment:
      type: object
      properties:
        name: {type: string}
        id: {"$ref": "#/components/schemas/Id"}
        bytes: {type: integer}
        status: {enum: [on_device, saved, not_sent, unknown]}
        downloaded: {type: boolean}
        has_preview: {type: boolean}
    Attachments:
      type: object
      properties:
        to_send: {type: integer}
        total: {type: integer}
        bytes_to_send: {type: integer}
        total_bytes: {type: integer}
        to_fetch: {type: integer}
        stored_bytes: {type: integer}
        budget_bytes: {type: integer}
    Policy: {type: object, required: [policy], properties: {policy: {enum: [auto, pinned, on_demand]}}}
    Form:
      type: object
      properties:
        id: {type: string}
        name: {type: string}
        title: {type: string}
        fields: {type: array, items: {type: object}}
        schema: {type: string}
        retired: {type: boolean, description: Only in a brief list.}
    ReviewState: {enum: [none, submitted, returned, unknown]}
    ReviewNote:
      type: object
      properties:
        id: {"$ref": "#/components/schemas/Id"}
        kind: {enum: [comment, submit, return, close]}
        pointer: {type: string}
        text: {type: string}
        author: {type: string}
        person: {type: [string, "null"]}
        time: {type: string, format: date-time}
    Problem: {type: object, properties: {pointer: {type: string}, message: {type: string}}}
    Import:
      type: object
      properties:
        added: {type: integer}
        changed: {type: integer}
        unchanged: {type: integer}
        refused: {type: integer}
        problems: {type: array, items: {type: object}}
        preview: {type: array, items: {"$ref": "#/components/schemas/Difference"}}
        warnings: {type: array, items: {type: string}}
        code: {type: string}
        changes: {type: array, items: {"$ref": "#/components/schemas/Id"}, description: They can be undone.}
    Index: {type: object, properties: {name: {type: string}, kind: {enum: [field, text]}, pointers: {type: array, items: {type: string}}}}
    Filter:
      type: object
      description: All of its conditions must hold. Comparisons are with the index that it names.
      properties:
        index: {type: string}
        equal: {}
        less: {}
        at_most: {}
        greater: {}
        at_least: {}
        starts_with: {type: string}
        has: {type: boolean}
        matches: {type: string, description: Words to find in a text index.}
        status: {"$ref": "#/components/schemas/DocumentStatus"}
        has_conflicts: {type: boolean}
        sign_off: {"$ref": "#/components/schemas/SignOffState"}
        review: {"$ref": "#/components/schemas/ReviewState"}
        and: {type: array, items: {"$ref": "#/components/schemas/Filter"}}
        or: {type: array, items: {"$ref": "#/components/schemas/Filter"}}
        not: {"$ref": "#/components/schemas/Filter"}
    Rows:
      type: object
      properties:
        rows: {type: array, items: {"$ref": "#/components/schemas/Row"}}
        total: {type: integer}
        next: {type: [string, "null"], description: Send it as after. Large values make a page short.}
        warnings: {type: array, items: {type: string}}
    Row:
      type: object
      properties:
        name: {type: string}
        value: {type: object}
        status: {"$ref": "#/components/schemas/DocumentStatus"}
        has_conflicts: {type: boolean}
        space: {type: string}
        review: {"$ref": "#/components/schemas/ReviewState"}
    Group: {type: object, properties: {value: {}, count: {type: integer}, with_conflicts: {type: integer}}}
    Change:
      type: object
      properties: {name: {type: string}, exists: {type: boolean}, status: {"$ref": "#/components/schemas/DocumentStatus"}, erased: {type: boolean}}
    Update:
      type: object
      properties:
        space: {type: string}
        space_id: {"$ref": "#/components/schemas/Id"}
        name: {type: string}
        exists: {type: boolean}
        erased: {type: boolean}
        status: {"$ref": "#/components/schemas/DocumentStatus"}
        has_conflicts: {type: boolean}
        sign_off: {"$ref": "#/components/schemas/SignOffState"}
        value: {type: [object, "null"]}
        authors: {type: array, items: {"$ref": "#/components/schemas/Author"}}
    Author: {type: object, properties: {name: {type: string}, device: {"$ref": "#/components/schemas/Id"}, person: {type: [string, "null"]}}}
    Member:
      type: object
      properties:
        name: {type: string}
        id: {"$ref": "#/components/schemas/Id"}
        role: {"$ref": "#/components/schemas/Role"}
        granted_by: {type: string}
        person: {type: [string, "null"]}
    ErasurePlan: {type: object, properties: {documents: {type: array, items: {"$ref": "#/components/schemas/ErasureEntry"}}, code: {type: string}}}
    ErasureEntry:
      type: object
      properties:
        name: {type: [string, "null"]}
        id: {type: string}
        follow_up: {type: boolean}
        changes: {type: integer}
        attachments: {type: integer}
        snapshots: {type: integer}
        bytes: {type: integer}
        requested_by: {type: array, items: {type: string}}
    Judged: {type: object, required: [name], properties: {name: {type: string}, heads: {type: array, items: {"$ref": "#/components/schemas/Id"}}}}
    Cause:
      type: object
      properties:
        kind: {type: string, description: "As in api.md, in lower case."}
        space_id: {anyOf: [{"$ref": "#/components/schemas/Id"}, {type: "null"}]}
        space: {type: [string, "null"]}
        message: {type: string}
    Status:
      type: object
      properties:
        device: {type: string}
        administrator: {type: boolean}
        format_level: {type: string}
        spaces: {type: array, items: {"$ref": "#/components/schemas/Space"}}
        unacked_changes: {type: integer}
        unacked_items: {type: integer, description: "All that is unsaved, such as an admission."}
        attachments: {"$ref": "#/components/schemas/Attachments"}
        held_changes: {type: integer}
        notices: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: Those of the latest syncs.}
        sync: {"$ref": "#/components/schemas/SyncState"}
        metered: {type: boolean}
        indexing: {type: array, items: {"$ref": "#/components/schemas/Indexing"}}
    Space:
      type: object
      properties: {name: {type: string}, role: {anyOf: [{"$ref": "#/components/schemas/Role"}, {type: "null"}]}, may_sign: {type: boolean}}
    Indexing: {type: object, description: A space that queries are waiting for., properties: {space: {type: string}, percent: {type: integer}}}
    SyncState:
      type: object
      properties:
        phase: {enum: [offline, syncing, up_to_date, slow_link, incomplete, waiting, closed]}
        up_to_date_as_of: {type: [string, "null"], format: date-time, description: Show it with up_to_date.}
        current_as_of:
          type: [string, "null"]
          format: date-time
          description: "On a slow link all is saved, and the device has everything as of this."
        rest_synced_as_of: {type: [string, "null"], format: date-time}
        unacked_changes: {type: integer}
        unacked_attachments: {type: integer}
        changes_sent: {type: integer}
        changes_received: {type: integer}
        next_attempt: {type: [string, "null"], format: date-time}
        problems: {type: array, items: {type: string}}
        causes: {type: array, items: {"$ref": "#/components/schemas/Cause"}}
        delays: {type: array, items: {type: string}, description: Why a running sync gets nowhere.}
        left_out: {type: array, items: {type: string}}
        histories: {type: array, items: {"$ref": "#/components/schemas/History"}}
    History:
      type: object
      description: A space that is being joined.
      properties: {space: {type: string}, documents: {type: integer, description: Those that are ready.}, percent: {type: integer}}
    EnrolledDevice:
      type: object
      properties:
        name: {type: string}
        id: {"$ref": "#/components/schemas/Id"}
        administrator: {type: boolean}
        revoked: {type: boolean}
        shut_out: {type: boolean}
        person: {type: [string, "null"]}
    FleetDevice:
      type: object
      properties:
        name: {type: string}
        id: {"$ref": "#/components/schemas/Id"}
        administrator: {type: boolean}
        revoked: {type: boolean}
        shut_out: {type: boolean}
        person: {type: [string, "null"]}
        status: {anyOf: [{"$ref": "#/components/schemas/DeviceStatus"}, {type: "null"}], description: Null if it is unknown.}
        traits: {type: array, items: {"$ref": "#/components/schemas/Trait"}}
    DeviceStatus:
      type: object
      properties:
        as_of: {type: string, format: date-time}
        version: {type: string}
        synced: {type: boolean}
        unsent_changes: {type: integer}
        unsent_items: {type: integer}
        revocations: {"$ref": "#/components/schemas/Heard"}
        erasures: {"$ref": "#/components/schemas/Heard"}
        erasures_lacked_in: {type: array, items: {type: string}}
        from_copy: {type: boolean}
    Person:
      type: object
      properties:
        name: {type: string}
        devices: {type: array, items: {type: string}}
        teams: {type: array, items: {type: string}}
        roles: {type: object, additionalProperties: {"$ref": "#/components/schemas/Role"}}
        approves: {type: array, items: {type: string}}
    Team:
      type: object
      properties:
        name: {type: string}
        people: {type: array, items: {type: string}}
        roles: {type: object, additionalProperties: {"$ref": "#/components/schemas/Role"}}
        approves: {type: array, items: {type: string}}
    RosterRow:
      type: object
      properties:
        person: {type: string}
        device: {type: string}
        request: {type: string, description: "The text of its file, or the word invitation."}
        team: {type: string}
        space: {type: string}
        role: {enum: [reader, writer, approver, admin]}
    RosterPlan:
      type: object
      properties:
        steps: {type: array, items: {"$ref": "#/components/schemas/RosterStep"}}
        warnings: {type: array, items: {type: string}}
        code: {type: string}
    RosterStep:
      type: object
      properties:
        kind: {type: string}
        person: {type: string}
        device: {type: string}
        team: {type: string}
        space: {type: string}
        before: {anyOf: [{"$ref": "#/components/schemas/Role"}, {type: "null"}]}
        after: {anyOf: [{"$ref": "#/components/schemas/Role"}, {type: "null"}]}
    Invitation:
      type: object
      properties:
        device: {type: string}
        person: {type: string}
        state: {enum: [open, claimed, contested, used, expired, withdrawn, maker_revoked]}
        expires: {type: string, format: date-time}
        further_uses: {type: integer}
    NewInvitation:
      type: object
      properties: {device: {type: string}, person: {type: string}, expires: {type: string, format: date-time}, link: {type: string}}
