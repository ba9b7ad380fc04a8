// A Runtime API client that reports its generators' values and its collections.
package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	legacyrand "math/rand"
	"math/rand/v2"
	"net"
	"net/textproto"
	"os"
	"runtime"
	"strconv"
	"time"
)

var seededGenerator rand.ChaCha8

// startThread returns a function that generates a value on a thread of its own.
func startThread() func() uint64 {
	channel := make(chan uint64)
	go func() {
		runtime.LockOSThread()
		for range channel {
			channel <- rand.Uint64()
		}
	}()
	generateValue := func() uint64 { channel <- 0; return <-channel }
	generateValue()
	return generateValue
}

func generateValues(generateOnImageThread func() uint64) map[string]string {
	bytes := make([]byte, 16)
	requireSuccess(cryptorand.Read(bytes))
	values := map[string]string{
		"crypto":            fmt.Sprint(bytes),
		"seeded":            fmt.Sprint(seededGenerator.Uint64()),
		"rand":              fmt.Sprint(rand.Uint64()),
		"rand_legacy":       fmt.Sprint(legacyrand.Uint64()),
		"rand_image_thread": fmt.Sprint(generateOnImageThread()),
	}
	// The first ones take the image's idle threads.
	for range 8 {
		values["rand_new_thread"] = fmt.Sprint(startThread()())
	}
	return values
}

func countCollections() uint32 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.NumGC
}

func main() {
	connection := requireSuccess(net.Dial("tcp", os.Getenv("AWS_LAMBDA_RUNTIME_API")))
	reader := textproto.NewReader(bufio.NewReader(connection))
	callHost := func(method, resource string, body []byte) (textproto.MIMEHeader, []byte) {
		const format = "%s /2018-06-01/runtime/invocation/%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
		requireSuccess(fmt.Fprintf(connection, format, method, resource, len(body), body))
		requireSuccess(reader.ReadLine())
		headers := requireSuccess(reader.ReadMIMEHeader())
		body = make([]byte, requireSuccess(strconv.Atoi(headers.Get("Content-Length"))))
		requireSuccess(io.ReadFull(reader.R, body))
		return headers, body
	}

	seededGenerator.Seed([32]byte{1})
	generateOnImageThread := startThread()
	generateValues(generateOnImageThread)
	runtime.GC()
	imageCollectionCount := countCollections()
	for {
		headers, payload := callHost("GET", "next", nil)
		var result any
		if string(payload) == `"generate"` {
			result = generateValues(generateOnImageThread)
		} else if string(payload) == `"count"` {
			time.Sleep(200 * time.Millisecond)
			result = countCollections() - imageCollectionCount
		}
		resource := headers.Get("Lambda-Runtime-Aws-Request-Id") + "/response"
		callHost("POST", resource, requireSuccess(json.Marshal(result)))
	}
}

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
