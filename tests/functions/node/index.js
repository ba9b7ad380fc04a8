// A Runtime API client. V8 discards pages at startup, and pages of the image in a collection.
const http = require("http");

const API_URL = `http://${process.env.AWS_LAMBDA_RUNTIME_API}/2018-06-01/runtime/invocation`;
const createRecords = () => Array.from({ length: 100000 }, (_, key) => ({ name: `record ${key}` }));
const keptRecords = createRecords();
let replacedRecords = createRecords();

function handleEvent({ key, collect }) {
  if (collect) {
    replacedRecords = null;
    global.gc();
    replacedRecords = createRecords();
    global.gc();
  }
  return [keptRecords[key].name, replacedRecords[key].name];
}

function callHost(method, path, requestBody) {
  return new Promise((resolve, reject) => {
    const request = http.request(`${API_URL}/${path}`, { method }, (response) => {
      let body = "";
      response.on("data", (chunk) => (body += chunk));
      response.on("end", () => resolve({ headers: response.headers, body }));
    });
    request.on("error", reject).end(requestBody);
  });
}

async function serveRequests() {
  for (;;) {
    const { headers, body } = await callHost("GET", "next");
    const response = JSON.stringify(handleEvent(JSON.parse(body)));
    await callHost("POST", `${headers["lambda-runtime-aws-request-id"]}/response`, response);
  }
}

serveRequests();
