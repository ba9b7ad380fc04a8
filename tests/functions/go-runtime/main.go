// A Runtime API client that reports its generators' values and its collections.
package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"crypto/sha256"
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

var (
	constantChaCha8 = rand.NewChaCha8([32]byte{1})
	constantSources = map[int]*legacyrand.Rand{0: legacyrand.New(legacyrand.NewSource(1))}
	constantPcg     = rand.New(rand.NewPCG(1, 2))
	storedChaCha8   = rand.NewChaCha8(sha256.Sum256([]byte(time.Now().String())))
	storedPcg       = rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	storedRand      = legacyrand.New(legacyrand.NewSource(time.Now().UnixNano()))
	storedSource    = legacyrand.NewSource(time.Now().Unix())
	// The runtime makes the method tables of the first two.
	storedSource64     = legacyrand.NewSource(time.Now().UnixNano()).(legacyrand.Source64)
	storedAdapter      = rand.New(legacyrand.NewSource(time.Now().UnixNano()).(rand.Source))
	storedAny      any = legacyrand.NewSource(time.Now().UnixNano())
)

// Initialization leaves these in no interface value, or with an empty buffer, unless SOURCE names them.
var (
	pcgPointer = rand.NewPCG(1, 2)
	pcgValue   rand.PCG
	pcgCallee  = rand.NewPCG(3, 4)
	customRand = legacyrand.New(customSource{})
	nestedRand = map[int]*legacyrand.Rand{0: legacyrand.New(storedSource)}
)

var (
	discardedValue int64
	fieldRand      = map[int]*legacyrand.Rand{}
)

type customSource struct{ legacyrand.Source }

func (customSource) Int63() int64 { return rand.Int64() }

//go:noinline
func generatePcgValues() string {
	return fmt.Sprint(rand.New(pcgPointer).IntN(1<<60), rand.New(&pcgValue).IntN(1<<60), pcgCallee.Uint64())
}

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
	// One value has seven bytes, so initialization leaves these six in the buffer.
	bufferedBytes := make([]byte, 6)
	requireSuccess(storedRand.Read(bufferedBytes))
	values := map[string]string{
		"crypto":            fmt.Sprint(bytes),
		"seeded":            fmt.Sprint(constantChaCha8.Uint64(), constantSources[0].Uint64(), constantPcg.Uint64()),
		"stored_chacha8":    fmt.Sprint(storedChaCha8.Uint64()),
		"stored_pcg":        fmt.Sprint(storedPcg.Uint64()),
		"stored_read":       fmt.Sprint(bufferedBytes),
		"stored_source":     fmt.Sprint(storedSource.Int63()),
		"stored_source64":   fmt.Sprint(storedSource64.Uint64()),
		"stored_adapter":    fmt.Sprint(storedAdapter.Uint64()),
		"stored_any":        fmt.Sprint(storedAny.(legacyrand.Source).Int63()),
		"rand":              fmt.Sprint(rand.Uint64()),
		"rand_legacy":       fmt.Sprint(legacyrand.Uint64()),
		"rand_image_thread": fmt.Sprint(generateOnImageThread()),
	}
	requireSuccess(legacyrand.Read(bufferedBytes))
	values["rand_read"] = fmt.Sprint(bufferedBytes)
	// Go 1.23 added this method.
	if reader, isReader := any(storedChaCha8).(io.Reader); isReader {
		requireSuccess(reader.Read(bufferedBytes))
		values["stored_chacha8_read"] = fmt.Sprint(bufferedBytes)
		requireSuccess(reader.Read(make([]byte, 3)))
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

	localSource := legacyrand.NewSource(1)
	switch os.Getenv("SOURCE") {
	case "global":
		legacyrand.Seed(time.Now().UnixNano())
	case "local":
		for range 100 {
			discardedValue += legacyrand.NewSource(time.Now().UnixNano()).Int63()
			discardedValue += legacyrand.New(legacyrand.NewSource(time.Now().UnixNano())).Int63n(10)
		}
		localSource.Seed(time.Now().UnixNano())
		fieldRand[0] = legacyrand.New(legacyrand.NewSource(time.Now().UnixNano()))
		fieldRand[0].Perm(2000)
	case "nested-busy":
		constantSources[0].Seed(time.Now().UnixNano())
		for range 2_000_000 {
			constantSources[0].Uint64()
		}
	case "pcg-pointer":
		pcgPointer = rand.NewPCG(uint64(time.Now().UnixNano()), 0)
	case "pcg-value":
		pcgValue.Seed(rand.Uint64(), rand.Uint64())
	case "pcg-callee":
		pcgCallee.Seed(rand.Uint64(), rand.Uint64())
	case "custom-read":
		requireSuccess(customRand.Read(make([]byte, 1)))
	case "nested-read":
		requireSuccess(nestedRand[0].Read(make([]byte, 1)))
	}
	generateOnImageThread := startThread()
	generateValues(generateOnImageThread)
	requireSuccess(storedRand.Read(make([]byte, 2)))
	requireSuccess(legacyrand.Read(make([]byte, 2)))
	runtime.GC()
	imageCollectionCount := countCollections()
	for {
		headers, payload := callHost("GET", "next", nil)
		var result any
		if string(payload) == `"generate"` {
			values := generateValues(generateOnImageThread)
			values["seeded"] += generatePcgValues()
			if fieldRand[0] != nil {
				values["local_source"] = fmt.Sprint(localSource.Int63())
				values["field_rand"] = fmt.Sprint(fieldRand[0].Int63())
			}
			result = values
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
