//go:build integration

package admin_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

func waitForHTTP(t *testing.T, url string) {
	t.Helper()
	shell.WaitUntil(t, url+" answers", func() bool { return fetchURL(url, io.Discard) == nil })
}

func fetchURL(url string, output io.Writer) error {
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

func TestSystemdUnitServesMetricsAtConfiguredAddress(t *testing.T) {
	d := newDeployment(t)
	replica := d.processes[d.initCluster("main", "a")[0]]
	unit, err := os.ReadFile("../../deploy/systemd/haltsafe-signer.service")
	require.NoError(t, err)
	commandLine := regexp.MustCompile(`(?m)^ExecStart=/usr/local/bin/(.*)`).FindStringSubmatch(string(unit))[1]
	require.NotContains(t, commandLine, "listen", "a flag would override signer.toml")
	replica.commandLine = strings.ReplaceAll(commandLine, "/var/lib/haltsafe-signer", replica.home)
	d.runf(`sed -i "s/^metrics_listen.*/metrics_listen = '%s:26690'/" main/a/config/signer.toml`, replica.host)
	d.start("main/a")
	waitForHTTP(t, "http://"+replica.host+":26690/metrics")
}

func TestIdleClientsDoNotBlockHealthCheck(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	address := d.processes["main/a"].host + ":26690"
	waitForHTTP(t, "http://"+address+"/healthz")
	for range 300 {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
	}
	require.NoError(t, fetchURL("http://"+address+"/healthz", io.Discard))
}

func TestNewVMGenerationFencesReplicaBeforeItSigns(t *testing.T) {
	d := newDeployment(t)
	d.isRecording = true
	d.Run("printf VCLK > " + vmClockFile + "; truncate -s 4096 " + vmClockFile)
	d.startCluster("main", "a")
	d.isRecording = false
	d.launchChain(minorPower)
	d.Run("printf '\\1' | dd of=" + vmClockFile + " bs=1 seek=104 conv=notrunc")
	d.waitForOutput("haltsafe signer journal --home $ADMIN --kind state",
		`(?s)replica stopped: the hypervisor.*may have been restored: the hypervisor.*unfenced: claim`)
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}
